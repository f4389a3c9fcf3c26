//! Files that exceed a documented limit.

use nexmoor_plan::files::read_matrix;
use nexmoor_plan::{Deployment, MAX_DEVICE_COUNT};

use crate::files::{LINKS, read_with};
use crate::{Random, assert_error, plan_edges, read_files, write_compressed, write_files};

#[test]
fn content_past_a_limit_is_refused_with_the_limit() {
    let names: String = (0..=MAX_DEVICE_COUNT).map(|index| format!("\n{index}")).collect();
    let cases = [
        ("nodes.csv", format!("node_id{names}"), "50001 devices; the limit is 50000"),
        (
            "nodes.csv",
            format!("node_id{}", ",".repeat(65_536)),
            "line 1: the row exceeds the limit of 65536 bytes",
        ),
        (
            "nodes.csv",
            format!("node_id{}", ",a".repeat(1024)),
            "line 1: the row has 1025 cells; the limit is 1024",
        ),
        ("links.csv", format!("{LINKS}{}", "1\n".repeat(4_000_000)), "the limit of 4000000 rows"),
        ("workflow.toml", "#".repeat((1 << 20) + 1), "the limit of 1 MiB"),
    ];
    for (name, content, cause) in cases {
        assert_error(read_with(name, &content).unwrap_err(), &[name, cause]);
    }
}

#[test]
fn the_size_limit_applies_to_plain_and_to_decompressed_content() {
    let directory = write_files(&[]);
    std::fs::File::create(directory.path().join("nodes.csv")).unwrap().set_len(1 << 36).unwrap();
    assert_error(Deployment::read_directory(directory.path(), &[]).unwrap_err(), &["nodes.csv", "128 MiB"]);
    let path = directory.path().join("a.mtx.gz");
    write_compressed(&path, &[b' '; 1 << 20], 129);
    assert_error(read_matrix(&path).unwrap_err(), &["a.mtx.gz", "128 MiB"]);
}

#[test]
fn the_files_of_a_workflow_share_one_limit() {
    let references = "{ vector_file = \"b.mtx\" },".repeat(1000);
    let result = read_files(&[
        ("nodes.csv", "node_id\n1"),
        ("links.csv", "node_a,node_b"),
        ("b.mtx", "%%MatrixMarket matrix coordinate real general\n1000000 1 0"),
        ("workflow.toml", &format!("[[stage]]\nname = \"a\"\nprocessor = \"mean\"\nfield = [{references}]")),
    ]);
    assert_error(result.map(drop).unwrap_err(), &["workflow.toml, line 4", "together exceed the limit"]);
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "planning with random links took")]
fn known_issue_planning_is_slow_with_random_links() {
    let (edges, start) = (Random(1).build_graph(50_000, 200_000), std::time::Instant::now());
    plan_edges(50_000, &edges);
    let duration_s = start.elapsed().as_secs();
    assert!(duration_s < 60, "planning with random links took {duration_s} s");
}
