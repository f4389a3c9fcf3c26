import io

import networkx
import numpy
import pytest
import scipy

from nexmoor.deployment import Deployment, format_array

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
