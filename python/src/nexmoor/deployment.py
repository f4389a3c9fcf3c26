"""Turns a networkx graph and SciPy arrays into the files that `nexmoor plan` and `nexmoor simulate` read."""

import csv
import io
import json
import re
import tomllib
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

if TYPE_CHECKING:
    import networkx

LINK_COLUMNS = ("loss", "delay_ms", "standby")
NodeValues = Iterable[float] | Mapping[Any, float]

IMPLICIT_FILE_NAMES = ("caps.csv", "wells.csv", "workflow.toml")
"""The files that change a deployment's caps, its order of rows or its workflow, if `nexmoor plan` finds them."""
OVERRIDES_HEADER = b"\n[overrides]\n"


def format_device_name(node: Hashable) -> str:
    """Returns the name of the node's device. A whole float, which pandas makes of an integer, has that integer's."""
    return str(int(node) if isinstance(node, float) and node.is_integer() else node)


def validate_device_names(names: Iterable[str], nodes: Iterable[Hashable]) -> None:
    """Checks that each of the planned devices `names` belongs to one of `nodes`."""
    if unknown := set(names) - set(map(format_device_name, nodes)):
        raise ValueError(
            f"a node gets the device name {min(unknown)!r}, which differs from its own; rename it"
        )


def format_table(columns: Iterable[str], rows: Iterable[Mapping[str, object]]) -> bytes:
    """Returns CSV with `columns`. Other keys of a row are left out, and its missing keys are empty."""
    text = io.StringIO()
    writer = csv.DictWriter(text, list(columns), extrasaction="ignore")
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue().encode()


def format_array(array: Any, comment: str = "") -> bytes:
    """Returns a sparse or dense matrix, or a vector, in Matrix Market format."""
    import numpy
    import scipy

    if numpy.ma.is_masked(array):
        raise ValueError("the array has masked entries; fill them first")
    if not scipy.sparse.issparse(array):
        array = numpy.asarray(array)
    if numpy.iscomplexobj(array):
        raise ValueError(f"the array has the dtype {array.dtype}; expected real numbers")
    # mmwrite truncates or garbles every other floating-point dtype.
    array = array.astype(numpy.float64)
    content = io.BytesIO()
    scipy.io.mmwrite(
        content, array.reshape(-1, 1) if array.ndim == 1 else array, comment=comment, precision=17
    )
    return content.getvalue()


def format_overrides(settings: Mapping[str, str | float]) -> bytes:
    """Returns `settings` as the last table of a workflow.toml."""
    lines = (
        [key, str(value).lower() if isinstance(value, bool) else str(value)]
        for key, value in settings.items()
    )
    text = "".join(" = ".join(json.dumps(part, ensure_ascii=False) for part in line) + "\n" for line in lines)
    return OVERRIDES_HEADER + text.encode()


def add_overrides(workflow: bytes, settings: Mapping[str, str | float]) -> bytes:
    """Returns `workflow` with `settings`, which take precedence over the overrides in its last table."""
    start, header, table = workflow.rpartition(OVERRIDES_HEADER)
    if not has_only_overrides(header + table):
        return workflow + format_overrides(settings)
    return start + format_overrides(tomllib.loads(table.decode()) | dict(settings))


def has_only_overrides(workflow: bytes) -> bool:
    """Returns whether `workflow` has no other content than `format_overrides` returns."""
    return workflow.startswith(OVERRIDES_HEADER) and workflow.count(b"\n[") == 1


def normalize_label(label: str) -> str:
    """Returns `label` in lower case, without punctuation, spaces and leading zeros."""
    return re.sub(r"(?!^-)[\W_]|(?<!\d)0+(?=\d)", "", label.casefold())


def order_by_node(name: str, array: Any, graph: "networkx.Graph[Any]") -> Any:
    """Reorders each axis of a pandas object whose labels are nodes, and refuses labels that may be meant as nodes.

    Other axes and arrays keep their order.
    """
    node_names = [format_device_name(node) for node in graph]
    node_keys = list(map(normalize_label, node_names))
    axis_orders: list[list[int]] = []
    for axis, index in enumerate(getattr(array, "axes", [])):
        positions = {format_device_name(label): position for position, label in enumerate(index)}
        has_all_nodes = len(index) == len(node_names) and positions.keys() == set(node_names)
        label_keys = list(map(normalize_label, positions))
        if index.name is None and index.dtype.kind in "iu":
            if label_keys != node_keys and sorted(label_keys) == sorted(node_keys):
                raise ValueError(
                    f"the unnamed integer labels of {name} may be row numbers or nodes, and the orders differ; "
                    "pass .loc[list(graph)] for nodes, or .to_numpy() for the order of the graph"
                )
        elif has_all_nodes:
            axis_orders.append([positions[node_name] for node_name in node_names])
            array = array.take(axis_orders[-1], axis=axis)
        elif not positions.keys().isdisjoint(node_names):
            raise ValueError(
                f"some labels of {name} are nodes; expected every node of the graph exactly once"
            )
        elif label_keys != node_keys and (
            not set(label_keys).isdisjoint(node_keys)
            or (axis == 0 and index.name is not None and len(index) == len(graph))
        ):
            raise ValueError(
                f"the labels of {name}, such as {next(iter(positions))!r}, are not the nodes, such as "
                f"{node_names[0]!r}; spell them alike, as with dtype=str in read_csv, or pass .to_numpy() "
                "for the order of the graph"
            )
    if (
        len(axis_orders) == 1
        and array.shape == (len(graph),) * 2
        and axis_orders[0] != sorted(axis_orders[0])
    ):
        raise ValueError(
            f"only one axis of the square matrix {name} has the nodes as labels, so the order of the other "
            "is unknown; label both, or pass .to_numpy() for the order of the graph"
        )
    return array


def list_node_values(name: str, column: NodeValues, graph: "networkx.Graph[Any]") -> list[float]:
    """Returns the numbers of the argument `name` in the order of the nodes."""
    if isinstance(column, Mapping):
        if missing := [node for node in graph if node not in column]:
            raise ValueError(f"{name} has no value for node {missing[0]!r}")
        if unknown := [node for node in column if node not in graph]:
            raise ValueError(f"{name} has a value for {unknown[0]!r}, which is no node of the graph")
        column = [column[node] for node in graph]
    ordered = order_by_node(name, column, graph)
    # Iterating a DataFrame yields its column labels.
    if hasattr(ordered, "columns"):
        if 1 not in ordered.shape:
            raise ValueError(f"{name} has the shape {ordered.shape}; expected one row or one column")
        ordered = ordered.to_numpy().ravel()
    values = list(ordered)
    if len(values) != len(graph):
        raise ValueError(f"{name} has {len(values)} values; the graph has {len(graph)} nodes")
    return list(map(float, values))


@dataclass(frozen=True)
class Deployment:
    """The devices, links and workflow of a mesh. Row k of an array belongs to the k-th node of `graph`,
    unless the array is a pandas object whose labels are the nodes.

    `str(node)` is a device's name. Node attributes become columns of nodes.csv, such as `x_m` or `capacity_m3`.
    The edge attributes `loss`, `delay_ms` and `standby` describe links. `settings` override keys of the workflow.
    """

    graph: "networkx.Graph[Any]"
    files: Mapping[str, bytes] = field(repr=False)
    settings: Mapping[str, str | float]

    @classmethod
    def from_irrigation(
        cls,
        graph: "networkx.Graph[Any]",
        aquifer: Any,
        recharge: NodeValues,
        *,
        storage_m2: NodeValues | None = None,
        initial_heads_m: NodeValues | None = None,
        caps: Iterable[Mapping[str, object]] = (),
        settings: Mapping[str, str | float] | None = None,
    ) -> Self:
        """Uses the built-in workflow, whose last stage solves aquifer * head = recharge - allocation.

        `recharge` is a mapping or a pandas Series by node, or has the order of the nodes. So are `storage_m2` and
        `initial_heads_m`, which make the aquifer transient. `caps` are the rows of caps.csv, by column name.
        """
        if (storage_m2 is None) != (initial_heads_m is None):
            raise ValueError("a transient aquifer needs both storage_m2 and initial_heads_m")
        columns = {"node_id": list(graph), "recharge": list_node_values("recharge", recharge, graph)}
        if storage_m2 is not None and initial_heads_m is not None:
            columns["storage_m2"] = list_node_values("storage_m2", storage_m2, graph)
            columns["initial_head_m"] = list_node_values("initial_heads_m", initial_heads_m, graph)
        rows = (dict(zip(columns, cells, strict=True)) for cells in zip(*columns.values(), strict=True))
        files = {
            "aquifer.mtx": format_array(order_by_node("aquifer", aquifer, graph)),
            "recharge.csv": format_table(columns, rows),
        }
        if caps := list(caps):
            files["caps.csv"] = format_table(dict.fromkeys(key for row in caps for key in row), caps)
        return cls(graph, files, settings or {})

    @classmethod
    def from_workflow(
        cls,
        graph: "networkx.Graph[Any]",
        workflow: str,
        arrays: Mapping[str, Any] | None = None,
        *,
        settings: Mapping[str, str | float] | None = None,
    ) -> Self:
        """Uses the text of a workflow.toml. `arrays` maps each .mtx file that it names to a matrix or vector."""
        files = {
            name: format_array(order_by_node(name, array, graph)) for name, array in (arrays or {}).items()
        }
        return cls(graph, files | {"workflow.toml": workflow.encode()}, settings or {})

    def write_directory(self, directory: str | Path, addresses: Mapping[Hashable, str] | None = None) -> None:
        """Writes the input files of `nexmoor plan`. `addresses` replaces the nodes' `address` attributes.

        Raises FileExistsError if `directory` has one of `IMPLICIT_FILE_NAMES` that this deployment would not replace.
        """
        files, needs_overrides = dict(self.files), bool(self.settings)
        for path in Path(directory).glob("*"):
            name = path.name.lower().removesuffix(".gz")
            if path.name == "workflow.toml" and has_only_overrides(path.read_bytes()):
                needs_overrides = True
            elif name in IMPLICIT_FILE_NAMES and name not in self.files:
                raise FileExistsError(
                    f"{path} is not part of this deployment, but nexmoor plan would read it; remove it, "
                    "or write it after this call"
                )
        if needs_overrides:
            files["workflow.toml"] = add_overrides(files.get("workflow.toml", b""), self.settings)
        nodes = [
            {**attributes, "node_id": node} | ({"address": addresses[node]} if addresses else {})
            for node, attributes in self.graph.nodes(data=True)
        ]
        links = [
            {**attributes, "node_a": first, "node_b": second}
            for first, second, attributes in self.graph.edges(data=True)
        ]
        tables = {
            "nodes.csv": format_table(
                dict.fromkeys(["node_id", *(key for row in nodes for key in row)]), nodes
            ),
            "links.csv": format_table(["node_a", "node_b", *LINK_COLUMNS], links),
        }
        Path(directory).mkdir(parents=True, exist_ok=True)
        for name, content in (files | tables).items():
            Path(directory, name).write_bytes(content)
