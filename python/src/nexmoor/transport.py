"""JSON over HTTP to one agent. Each call has its own connection, so threads may share a Transport."""

import json
import reprlib
from collections.abc import Generator, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any, NamedTuple

from .documents import Answer
from .errors import InvalidValueError, NoReplyError, RefusedError, WaitTimeoutError
from .values import convert_to_builtin

# The agent sends a comment on an idle stream this often.
KEEPALIVE_INTERVAL_S = 15.0
MAX_WAIT_S = 3600.0


class Content(NamedTuple):
    """A request's body."""

    media_type: str
    data: bytes


def encode_value(value: object) -> Content:
    """Leaves bytes as they are, and encodes anything else as JSON, with arrays as lists."""
    if isinstance(value, bytes):
        return Content("application/octet-stream", value)
    try:
        text = json.dumps(value, allow_nan=False, separators=(",", ":"), default=convert_to_builtin)
    except (TypeError, ValueError) as error:
        raise InvalidValueError(f"cannot encode {reprlib.repr(value)}: {error}") from error
    return Content("application/json", text.encode())


@dataclass(frozen=True)
class Transport:
    address: str
    token: str | None = field(repr=False)
    timeout_s: float

    def request_json(self, method: str, path: str, body: Content | None = None, wait_s: float = 0.0) -> Any:
        """Returns the decoded reply. `wait_s` is added to the timeout."""
        with self._open_response(method, path, body, wait_s) as response:
            return json.load(response)

    def stream_events(self, path: str) -> Generator[Any, None, None]:
        """Yields the decoded data of each server-sent event. The end of the stream raises NoReplyError."""
        with self._open_response("GET", path, None, KEEPALIVE_INTERVAL_S) as response:
            for line in response:
                if line.startswith(b"data:"):
                    yield json.loads(line.removeprefix(b"data:"))
        raise NoReplyError(f"the agent at {self.address} ended the stream")

    @contextmanager
    def _open_response(
        self, method: str, path: str, body: Content | None, wait_s: float
    ) -> Iterator[HTTPResponse]:
        headers = {"Content-Type": body.media_type} if body else {}
        if self.token is not None:
            headers["Authorization"] = f"Bearer {self.token}"
        timeout_s = self.timeout_s + max(0.0, min(MAX_WAIT_S, wait_s))
        try:
            with closing(HTTPConnection(self.address, timeout=timeout_s)) as connection:
                connection.request(method, path, body.data if body else None, headers)
                with connection.getresponse() as response:
                    if response.status >= 300:
                        raise convert_error(response.status, json.load(response))
                    yield response
        except (OSError, HTTPException, json.JSONDecodeError) as error:
            raise NoReplyError(f"no valid reply from the agent at {self.address}: {error}") from error


def convert_error(status: int, report: dict[str, Any]) -> RefusedError | WaitTimeoutError:
    if "answer" in report:
        return WaitTimeoutError(report["error"], Answer.from_json(report["answer"]))
    return RefusedError(report["error"], status, report["code"], report.get("field"))
