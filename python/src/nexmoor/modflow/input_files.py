"""An in-memory copy of a simulation's input files. Only MODFLOW parses their data.

The copy differs in its file paths, which all lie within its own directory, and in the solver options that are named here.
"""

import os
import re
from dataclasses import dataclass
from pathlib import Path

from .errors import ModflowError
from .worker import ADDED_PACKAGE_NAME, RESERVED_ITERATION_COUNT

MIN_OUTER_ITERATION_COUNT = 100
WORD_PATTERN = re.compile(r"""'([^']*)'|"([^"]*)"|([^\s,]+)""", re.ASCII)
PATH_KEYWORD_PATTERN = re.compile("OPEN/CLOSE|FILEIN|FILEOUT", re.IGNORECASE)
PERIOD_BLOCK_PATTERN = re.compile(
    rb"^[ \t]*BEGIN[ \t,]+PERIOD[ \t,]+(\d+).*?^[ \t]*END[ \t,]+PERIOD\b[^\n]*",
    re.IGNORECASE | re.MULTILINE | re.DOTALL,
)
EXPLICIT_OPTION_PATTERNS = {
    "NPF6": re.compile(r"^([ \t]*XT3D)[ \t,]+RHS\b", re.IGNORECASE | re.MULTILINE),
    "GNC6": re.compile(r"^([ \t]*)EXPLICIT\b.*", re.IGNORECASE | re.MULTILINE),
    "BUY6": re.compile(r"^([ \t]*)HHFORMULATION_RHS\b.*", re.IGNORECASE | re.MULTILINE),
}
"""The options that keep flow terms on the right-hand side, where they would not respond to pumping.

Each is replaced by its first group, which moves the terms into the matrix and leaves MODFLOW's solution unchanged.
"""


def split_words(line: str) -> list[str]:
    """Returns the words of `line` without their quotation marks, or no words for a comment."""
    if line.lstrip().startswith(("#", "!", "//")):
        return []
    return ["".join(groups) for groups in WORD_PATTERN.findall(line)]


def split_keywords(line: str) -> list[str]:
    return split_words(line.upper())


def replace_word(line: str, index: int, word: str) -> str:
    start, end = list(WORD_PATTERN.finditer(line))[index].span()
    quote = '"' if "'" in word else "'"
    return f"{line[:start]}{quote}{word}{quote}{line[end:]}"


@dataclass
class Block:
    """A block of a name file or an IMS file. `lines` has no comments and no empty lines."""

    name: str
    header: str
    lines: list[str]


def format_blocks(blocks: list[Block]) -> bytes:
    lines = (line for block in blocks for line in (block.header, *block.lines, f"END {block.name}"))
    return os.fsencode("".join(f"{line}\n" for line in lines))


def list_lines(blocks: list[Block], name: str) -> list[str]:
    return [line for block in blocks if block.name == name for line in block.lines]


def set_option(blocks: list[Block], block_name: str, option: str, value: object) -> None:
    """Replaces or adds `option` in an IMS file."""
    if all(block.name != block_name for block in blocks):
        blocks.append(Block(block_name, f"BEGIN {block_name}", []))
        blocks.sort(key=lambda block: (block.name != "OPTIONS", block.name == "LINEAR"))
    block = next(block for block in blocks if block.name == block_name)
    block.lines = [*(line for line in block.lines if split_keywords(line)[0] != option), f"{option} {value}"]


def truncate_periods(blocks: list[Block], period: int) -> list[Block]:
    """Returns the blocks of a TDIS file with the stress periods up to `period`, and then one of length 0."""
    lines = {
        "DIMENSIONS": [f"NPER {period + 2}"],
        "PERIODDATA": [*list_lines(blocks, "PERIODDATA")[: period + 1], "0 1 1"],
    }
    return [Block(block.name, block.header, lines.get(block.name, block.lines)) for block in blocks]


class InputFiles:
    """The files that mfsim.nam in `directory` refers to, directly or not."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._contents: dict[str, bytes] = {}
        self._copy_paths: dict[str, str] = {}
        self._file_types: dict[str, str] = {}
        """The type of each package's own file, by the copy's path."""
        self._time_blocks: list[Block] = []
        self._output_count = 0
        self._has_new_terms = False
        self.package_types: set[str] = set()
        """The file types in the flow model's name file, such as `DIS6`."""
        blocks = self._read_blocks("mfsim.nam")
        models = [words for words in map(split_words, list_lines(blocks, "MODELS")) if len(words) >= 3]
        names = [words[2].upper() for words in models if words[0].upper() == "GWF6"]
        if len(names) != 1:
            raise ModflowError(f"the simulation has {len(names)} groundwater flow models; expected 1")
        self.model_name = names[0]
        # The models come first, since they set `_has_new_terms` for the solutions.
        for block in sorted(blocks, key=lambda block: block.name != "MODELS"):
            block.lines = [self._copy_name_file_line(block.name, line) for line in block.lines]
        self._contents["mfsim.nam"] = format_blocks(blocks)

    def write_directory(
        self, directory: Path, wells: list[tuple[tuple[int, ...], float]], period: int
    ) -> None:
        """Writes the copy. `wells` are the cell ids and inflows that it adds from `period`, all counted from 0."""
        rows = [" ".join([*(str(index + 1) for index in cell), repr(inflow)]) for cell, inflow in wells]
        added_package = [
            Block("DIMENSIONS", "BEGIN DIMENSIONS", [f"MAXBOUND {max(len(rows), 1)}"]),
            Block("PERIOD", f"BEGIN PERIOD {period + 1}", rows),
        ]
        for name, content in (self._contents | {ADDED_PACKAGE_NAME: format_blocks(added_package)}).items():
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_bytes(content)

    def write_frozen_periods(self, directory: Path, period: int) -> None:
        """Replaces the stress periods after `period` in a written copy by a transient one of length 0 without new data."""
        for name, file_type in self._file_types.items():
            content = PERIOD_BLOCK_PATTERN.sub(
                lambda block: block[0] if int(block[1]) <= period + 1 else b"", self._contents[name]
            )
            if file_type == "STO6":
                added_block = Block("PERIOD", f"BEGIN PERIOD {period + 2}", ["TRANSIENT"])
                content += b"\n" + format_blocks([added_block])
            elif file_type == "TDIS6":
                content = format_blocks(truncate_periods(self._time_blocks, period))
            (directory / name).write_bytes(content)

    def find_changing_package(self, period: int) -> str | None:
        """Returns TVS or TVK if that package changes the aquifer's properties after the first time step of `period`."""
        for name, file_type in self._file_types.items():
            if file_type in ("TVS6", "TVK6"):
                content = self._contents[name]
                has_series = any(
                    split_keywords(line)[:1] == ["TS6"] for line in os.fsdecode(content).split("\n")
                )
                if has_series or any(
                    int(text) > period + 1 for text in PERIOD_BLOCK_PATTERN.findall(content)
                ):
                    return file_type.removesuffix("6")
        return None

    def has_file_type(self, file_type: str) -> bool:
        return file_type in self._file_types.values()

    def _resolve_path(self, name: str) -> Path:
        """MODFLOW resolves every path from the simulation's directory. A model from Windows has backslashes."""
        return self._directory / name.replace("\\", "/")

    def _read_text(self, name: str) -> str:
        try:
            return os.fsdecode(self._resolve_path(name).read_bytes())
        except OSError as error:
            raise ModflowError(f"the input file {error.filename} cannot be read: {error.strerror}") from error

    def _read_lines(self, name: str) -> list[str]:
        return [line.rstrip("\r") for line in self._read_text(name).split("\n") if split_words(line)]

    def _read_blocks(self, name: str) -> list[Block]:
        """Returns the blocks of a file, with the lines of each block's OPEN/CLOSE file in place of the reference."""
        blocks, block = [], None
        for line in self._read_lines(name):
            match split_keywords(line), block:
                case ["BEGIN", block_name, *_], None:
                    blocks.append(block := Block(block_name, line, []))
                case ["END", *_], _:
                    block = None
                case ["OPEN/CLOSE", _, *_], Block(lines=[] as lines):
                    lines += self._read_lines(split_words(line)[1])
                    block = None
                case _, Block(lines=lines):
                    lines.append(line)
        return blocks

    def _copy_name_file_line(self, block_name: str, line: str) -> str:
        keywords = split_keywords(line)
        if len(keywords) < 2 or not keywords[0].endswith("6") or block_name == "OPTIONS":
            is_listing = keywords[0] == "LIST" and len(keywords) > 1
            return (
                replace_word(line, 1, self._allocate_output_path())
                if is_listing
                else self._copy_line(line, "")
            )
        name, file_type = split_words(line)[1], keywords[0]
        if block_name != "MODELS" and file_type != "IMS6":
            copy_path = self._copy_file(name, file_type)
            self._file_types[copy_path] = file_type
            if file_type == "TDIS6":
                self._time_blocks = self._read_blocks(name)
                for block in self._time_blocks:
                    block.lines = [self._copy_line(line, file_type) for line in block.lines]
            return replace_word(line, 1, copy_path)
        blocks = self._read_blocks(name)
        if file_type == "GWF6":
            self._edit_packages(blocks)
        for block in blocks:
            block.lines = [self._copy_name_file_line(block.name, line) for line in block.lines]
            if file_type == "GWF6" and block.name == "PACKAGES":
                # MODFLOW numbers unnamed packages in order, so the added package is the last.
                block.lines.append(f"WEL6 {ADDED_PACKAGE_NAME} {ADDED_PACKAGE_NAME}")
        if file_type == "IMS6":
            self._edit_solution(blocks, name)
        copy_path = self._allocate_input_path(name)
        self._contents[copy_path] = format_blocks(blocks)
        return replace_word(line, 1, copy_path)

    def _edit_packages(self, blocks: list[Block]) -> None:
        """Records the flow model's package types, and removes its output control, whose files can be large."""
        for block in (block for block in blocks if block.name == "PACKAGES"):
            block.lines = [line for line in block.lines if split_keywords(line)[0] != "OC6"]
            self.package_types |= {split_keywords(line)[0] for line in block.lines}

    def _edit_solution(self, blocks: list[Block], name: str) -> None:
        options = {words[0]: words[1:] for words in map(split_keywords, list_lines(blocks, "NONLINEAR"))}
        try:
            count = int(options.get("OUTER_MAXIMUM", ["0"])[0])
        except (IndexError, ValueError) as error:
            raise ModflowError(f"OUTER_MAXIMUM in {name} is not an integer") from error
        count = RESERVED_ITERATION_COUNT + max(count, MIN_OUTER_ITERATION_COUNT)
        set_option(blocks, "NONLINEAR", "OUTER_MAXIMUM", count)
        if self._has_new_terms:
            set_option(blocks, "LINEAR", "LINEAR_ACCELERATION", "BICGSTAB")

    def _allocate_input_path(self, name: str) -> str:
        """Returns the copy's path, which ends in the original file name for MODFLOW's error messages."""
        path = f"{len(self._copy_paths)}/{self._resolve_path(name).name}"
        return self._copy_paths.setdefault(name, path)

    def _allocate_output_path(self) -> str:
        self._output_count += 1
        return f"output_{self._output_count}"

    def _copy_file(self, name: str, file_type: str | None) -> str:
        """Copies a text file of `file_type` and the files that it refers to, or a binary file if that is None."""
        if name in self._copy_paths:
            return self._copy_paths[name]
        copy_path, text = self._allocate_input_path(name), self._read_text(name)
        if file_type is not None:
            if pattern := EXPLICIT_OPTION_PATTERNS.get(file_type):
                text, count = pattern.subn(r"\1", text)
                self._has_new_terms |= count > 0
            text = "\n".join(self._copy_line(line, file_type) for line in text.split("\n"))
        self._contents[copy_path] = os.fsencode(text)
        return copy_path

    def _copy_line(self, line: str, file_type: str) -> str:
        """Returns `line` with the copy's path after OPEN/CLOSE, FILEIN or FILEOUT."""
        keywords = split_keywords(line) if PATH_KEYWORD_PATTERN.search(line) else []
        for index, keyword in enumerate(keywords[:-1]):
            name = split_words(line)[index + 1]
            if keyword.startswith(("#", "!")):
                break
            if keyword == "FILEOUT":
                return replace_word(line, index + 1, self._allocate_output_path())
            # MODFLOW reports a missing file only if it needs it, which it does not for a later stress period.
            if keyword in ("FILEIN", "OPEN/CLOSE") and not self._resolve_path(name).exists():
                return replace_word(line, index + 1, str(self._resolve_path(name)))
            if keyword == "FILEIN":
                # Text files have types such as TS6, and binary files such as GWFHEAD or NETCDF.
                child_type = keywords[index - 1] if keywords[index - 1].endswith("6") else None
                copy_path = self._copy_file(name, child_type)
                if child_type is not None:
                    self._file_types[copy_path] = child_type
                return replace_word(line, index + 1, copy_path)
            if keyword == "OPEN/CLOSE":
                child_type = None if "(BINARY)" in keywords else file_type
                return replace_word(line, index + 1, self._copy_file(name, child_type))
        return line
