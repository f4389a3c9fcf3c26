import io

import networkx
import numpy
import pandas
import pytest
import scipy

from nexmoor.deployment import Deployment, format_array
from nexmoor.values import flatten_input

VALUES = numpy.array([0.5, 1.75, 2.875, 0.25])


@pytest.mark.parametrize("dtype", [object, ">f8", "float16", "float32", "longdouble"])
def test_every_real_dtype_is_written_as_float64(dtype):
    assert format_array(VALUES.astype(dtype)) == format_array(VALUES)


def test_a_sparse_matrix_of_float32_keeps_its_values():
    content = format_array(scipy.sparse.diags_array(VALUES, dtype="float32"))
    assert b"\0" not in content
    assert (scipy.io.mmread(io.BytesIO(content)).diagonal() == VALUES).all()


@pytest.mark.parametrize(
    ("array", "cause"),
    [
        (VALUES * 1j, "complex"),
        (scipy.sparse.diags_array(VALUES * 1j), "complex"),
        (numpy.ma.masked_less(VALUES, 1), "masked"),
    ],
)
def test_complex_and_masked_values_are_refused(array, cause):
    with pytest.raises(ValueError, match=cause):
        format_array(array)


def test_a_mapping_of_recharges_is_read_by_node():
    graph, aquifer = networkx.path_graph(4), numpy.identity(4)
    recharges = {node: VALUES[node] for node in reversed(range(4))}
    expected = Deployment.from_irrigation(graph, aquifer, VALUES).files
    assert Deployment.from_irrigation(graph, aquifer, recharges).files == expected
    with pytest.raises(ValueError, match="no value for node 0"):
        Deployment.from_irrigation(graph, aquifer, dict.fromkeys(range(1, 5), 1.0))


@pytest.mark.parametrize(("nodes", "index_name"), [(["b", "d", "a", "c"], None), ([1, 3, 0, 2], "node_id")])
def test_pandas_objects_are_read_by_their_node_labels(nodes, index_name):
    graph, matrix = networkx.path_graph(nodes), numpy.diag(VALUES) + numpy.eye(4, k=1)
    index = pandas.Index(nodes, name=index_name)
    series = pandas.Series(VALUES, index).sort_index()
    frame = pandas.DataFrame(matrix, index, index).sort_index().iloc[:, ::-1]
    expected = Deployment.from_irrigation(graph, matrix, VALUES)
    assert Deployment.from_irrigation(graph, frame, series).files == expected.files
    files = Deployment.from_workflow(graph, "", {"a.mtx": frame, "b.mtx": series}).files
    assert (files["a.mtx"], files["b.mtx"]) == (format_array(matrix), format_array(VALUES))


@pytest.mark.parametrize("axis_name", ["index", "columns"])
def test_a_square_matrix_with_reordered_labels_on_one_axis_is_refused(axis_name):
    graph, matrix = networkx.path_graph("badc"), numpy.diag(VALUES)
    with pytest.raises(ValueError, match="only one axis"):
        Deployment.from_irrigation(graph, pandas.DataFrame(matrix, **{axis_name: [*"abcd"]}), VALUES)
    ordered = Deployment.from_irrigation(graph, pandas.DataFrame(matrix, **{axis_name: [*"badc"]}), VALUES)
    assert ordered.files["aquifer.mtx"] == format_array(matrix)


@pytest.mark.parametrize("nodes", ["badc", [1, 2, 3, 4], [0, 1, 2, 3]])
def test_a_series_with_row_numbers_keeps_its_order(nodes):
    graph, aquifer = networkx.path_graph(nodes), numpy.identity(4)
    expected = Deployment.from_irrigation(graph, aquifer, VALUES)
    assert Deployment.from_irrigation(graph, aquifer, pandas.Series(VALUES)).files == expected.files


@pytest.mark.parametrize(
    ("nodes", "labels", "cause"),
    [([1, 3, 0, 2], None, "row numbers or nodes"), ("abcd", [*"abcc"], "exactly once")],
)
def test_ambiguous_labels_are_refused(nodes, labels, cause):
    with pytest.raises(ValueError, match=cause):
        Deployment.from_irrigation(
            networkx.path_graph(nodes), numpy.identity(4), pandas.Series(VALUES, labels)
        )


@pytest.mark.parametrize("value", [{0: 0.5, 1: 0.25}, {0.5, 0.25}, pandas.DataFrame([[0.5, 0.25]])])
def test_an_input_whose_iteration_yields_no_values_in_order_is_refused(value):
    with pytest.raises(TypeError, match="input sun is a"):
        flatten_input({"sun": value})


@pytest.mark.parametrize(
    ("nodes", "index"),
    [
        (["001", "004", "002", "003"], pandas.Index([1, 2, 3, 4], name="node_id")),
        (["001", "004", "002", "003"], pandas.Index([1, 2, 3, 4])),
        (["V-1", "V-4", "V-2", "V-3"], pandas.Index([1, 2, 3, 4], name="valve")),
        (["V-1", "V-4", "V-2", "V-3"], pandas.Index(["v01", "v02", "v03", "v04"])),
    ],
)
def test_labels_that_spell_the_nodes_differently_are_refused(nodes, index):
    with pytest.raises(ValueError, match="labels of recharge"):
        Deployment.from_irrigation(
            networkx.path_graph(nodes), numpy.identity(4), pandas.Series(VALUES, index)
        )


@pytest.mark.parametrize("name", ["caps.csv", "wells.csv", "workflow.toml"])
def test_a_file_of_another_deployment_that_plan_would_read_is_refused(tmp_path, name):
    deployment = Deployment.from_irrigation(networkx.path_graph(4), numpy.identity(4), VALUES)
    for _ in range(2):
        Deployment(deployment.graph, {name: b""}, {}).write_directory(tmp_path)
    with pytest.raises(FileExistsError, match=name):
        deployment.write_directory(tmp_path)
    assert not (tmp_path / "aquifer.mtx").exists()


def test_a_data_frame_of_recharges_is_read_by_its_values():
    graph, frame = networkx.path_graph(3), pandas.DataFrame([[7.0, 8.0, 9.0]])
    expected = Deployment.from_irrigation(graph, numpy.eye(3), [7, 8, 9]).files
    for recharge in frame, frame.T, frame.rename_axis(columns="node_id")[[2, 0, 1]]:
        assert Deployment.from_irrigation(graph, numpy.eye(3), recharge).files == expected
    with pytest.raises(ValueError, match=r"recharge has the shape \(2, 3\)"):
        Deployment.from_irrigation(graph, numpy.eye(3), pandas.concat([frame, frame]))
