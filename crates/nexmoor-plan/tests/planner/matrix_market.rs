use nexmoor_plan::PlanError;
use nexmoor_plan::files::{read_matrix, read_vector};

use crate::{assert_error, write_files};

fn read_content<T>(
    content: &str,
    read: fn(&std::path::Path) -> Result<T, PlanError>,
) -> Result<T, PlanError> {
    read(&write_files(&[("a.mtx", &format!("%%MatrixMarket matrix {content}"))]).path().join("a.mtx"))
}

#[test]
fn every_storage_form_gives_the_dense_matrix() {
    let cases = [
        ("coordinate real general\n% comment\n\n2 2 4\n2 1 3e0\n1 1 1\n1 2 2\n2 2 4\n", [1, 2, 3, 4]),
        ("Coordinate Integer General\r\n2 2 3\r\n1 1 1\r\n1 1 2\r\n2 2 0\r\n", [3, 0, 0, 0]),
        ("coordinate real symmetric\n2 2 2\n1 1 1\n2 1 5", [1, 5, 5, 0]),
        ("coordinate real skew-symmetric\n2 2 1\n2 1 5", [0, -5, 5, 0]),
        ("array real general\n2 2\n1\n3\n2\n4", [1, 2, 3, 4]),
        ("array real general\n2 2\n1.0D+00\n0.3d1\n20D-1\n4", [1, 2, 3, 4]),
        ("array integer symmetric\n2 2\n1\n5\n4", [1, 5, 5, 4]),
        ("array real skew-symmetric\n2 2\n5", [0, -5, 5, 0]),
    ];
    for (content, expected) in cases {
        let matrix = read_content(content, read_matrix).unwrap();
        let mut actual = [0.0; 4];
        for row in 0..2 {
            for index in matrix.row_offsets[row] as usize..matrix.row_offsets[row + 1] as usize {
                actual[2 * row + matrix.columns[index] as usize] = matrix.values[index];
            }
        }
        assert_eq!(actual, expected.map(f64::from), "{content:?}");
        assert!(!matrix.values.contains(&0.0));
    }
}

#[test]
fn a_vector_may_be_a_column_or_a_row_and_sparse() {
    for content in ["array real general\n3 1\n1\n0\n2", "coordinate real general\n1 3 2\n1 3 2\n1 1 1"] {
        assert_eq!(read_content(content, read_vector).unwrap(), [1.0, 0.0, 2.0]);
    }
    assert_error(
        read_content("array real general\n2 2\n1\n2\n3\n4", read_vector).unwrap_err(),
        &["one column"],
    );
}

#[test]
fn damaged_files_are_refused_with_the_line() {
    let cases = [
        ("coordinate complex general\n1 1 1\n1 1 1 0", "line 1", "complex"),
        ("coordinate real general\n2 2 3\n1 1 1", "line 2", "announces 3 entries, but the file has 1"),
        ("coordinate real general\n2 2 1\n0 1 1", "line 3", "from 1 to 2"),
        ("coordinate real general\n2 2 1\n1 1 NaN", "line 3", "finite"),
        ("coordinate real general\n2 3 0", "line 2", "square"),
        ("coordinate real symmetric\n2 2 2\n2 1 1\n1 2 1", "line 4", "both triangles"),
        ("array real general\n99999999999 99999999999", "line 2", "from 1 to"),
    ];
    for (content, line, cause) in cases {
        assert_error(read_content(content, read_matrix).unwrap_err(), &["a.mtx", line, cause]);
    }
}
