"""The package's exceptions."""

from .documents import Answer


class NexmoorError(Exception):
    """The base of all errors of this package."""


class InvalidValueError(NexmoorError, ValueError, TypeError):
    """An argument cannot be encoded or names no device, so nothing was sent."""


class NoReplyError(NexmoorError):
    """No valid reply arrived from the agent, so a submission may or may not be stored."""


class RefusedError(NexmoorError):
    """The agent replied with the 4xx or 5xx `status`. docs/reference/api.md lists each `code`."""

    def __init__(self, message: str, status: int, code: str, field: str | None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.field = field


class WaitTimeoutError(NexmoorError):
    """No settled answer arrived within the timeout. `answer` is the current one."""

    def __init__(self, message: str, answer: Answer) -> None:
        super().__init__(message)
        self.answer = answer


class CommandError(NexmoorError):
    """The `nexmoor` command is not installed, or it failed."""
