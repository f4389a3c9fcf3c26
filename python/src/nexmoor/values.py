"""Converts NumPy arrays and scalars, and anything else with `tolist`, without importing NumPy."""

from collections.abc import Iterable, Mapping
from typing import Any

from .errors import InvalidValueError

InputValues = Mapping[str, float | Iterable[float]]
"""A device's input: a number for each field, and a sequence or one-dimensional array for each array."""


def convert_to_builtin(value: Any) -> Any:
    """Returns an array as nested lists, and an array's scalar as a Python number."""
    if not hasattr(value, "tolist"):
        raise InvalidValueError(f"a value of type {type(value).__name__} is neither JSON nor an array")
    return value.tolist()


def convert_to_float(name: str, value: Any) -> float:
    """Returns the `value` of the field or parameter `name`."""
    try:
        return float(value)
    except (OverflowError, TypeError, ValueError) as error:
        raise InvalidValueError(f"{name} is {value!r}; expected a number") from error


def flatten_input(values: InputValues) -> dict[str, float]:
    """Replaces each array `x` by the fields `x_0`, `x_1` and so on."""
    fields: dict[str, Any] = {}
    for name, value in values.items():
        plain = convert_to_builtin(value) if hasattr(value, "tolist") else value
        if hasattr(plain, "keys") or isinstance(plain, set | frozenset):
            raise InvalidValueError(
                f"input {name} is a {type(plain).__name__}; expected a number, sequence or array"
            )
        if isinstance(plain, Iterable) and not isinstance(plain, str):
            fields |= {f"{name}_{index}": element for index, element in enumerate(plain)}
        else:
            fields[name] = plain
    for name, element in fields.items():
        if isinstance(element, list):
            raise InvalidValueError(f"input {name} is a list; expected an array of one dimension")
    return fields
