"""Finds the files that patterns match, and the run that each belongs to."""

import contextlib
import glob
import os
import re
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from upwell._files.finding import is_grib, is_netcdf

_FIELD = re.compile(r"(\{cycle\}|\{member\})")
_WILDCARD = re.compile(r"(\*\*/|\*|\?|\[!?.[^]]*\])")


class Stamp(NamedTuple):
    """It changes whenever a file does, unless that is within one tick of its clock."""

    inode: int
    size_bytes: int
    modified_ns: int

    @classmethod
    def of(cls, file: str) -> "Stamp | None":
        """None unless it is a file."""
        try:
            found = os.stat(file)
        except OSError:
            return None
        is_file = stat.S_ISREG(found.st_mode)
        return cls(found.st_ino, found.st_size, found.st_mtime_ns) if is_file else None


class RunName(NamedTuple):
    """A part is empty if the patterns lack it."""

    top: str
    cycle: str
    member: str

    def __str__(self) -> str:
        return "/".join(filter(None, self))


def _as_regex(text: str) -> str:
    """For paths that `glob` has matched already, so a class of letters need not be checked."""
    known = {"**/": "(?:.*/)?", "*": "[^/]*?"}
    parts = enumerate(_WILDCARD.split(text))
    return "".join(known.get(part, "[^/]") if at % 2 else re.escape(part) for at, part in parts)


class _Pattern:
    def __init__(self, text: str) -> None:
        text = os.path.normpath(os.path.expanduser(text))
        self._is_folder = os.path.isdir(text)
        if self._is_folder:
            text = os.path.join(glob.escape(text), "*")
        text = os.path.join(glob.escape(os.getcwd()), text)
        if unknown := re.search(r"\{\w*\}", _FIELD.sub("", text)):
            raise ValueError(f"a pattern may have {{cycle}} and {{member}}, but not {unknown[0]}")
        if re.search(r"[*}]\{|\}\*", text):
            raise ValueError(f"{text} does not say where a name ends; put a letter or / between")
        self.fields: set[str] = set()
        self._data: set[str] = set()
        regex = ""
        for at, part in enumerate(_FIELD.split(text)):
            if at % 2 == 0:
                regex += _as_regex(part)
            else:
                name = part[1:-1]
                regex += f"(?P={name})" if name in self.fields else f"(?P<{name}>[^/.][^/]*?)"
                self.fields.add(name)
        self._glob, self._regex = _FIELD.sub("*", text), re.compile(regex, re.DOTALL)

    def matches(self) -> list[re.Match[str]]:
        found = map(self._regex.fullmatch, glob.glob(self._glob, recursive=True))
        return [m for m in found if m and (not self._is_folder or self._holds_data(m.string))]

    def _holds_data(self, file: str) -> bool:
        """A directory may hold a model's logs too."""
        with contextlib.suppress(OSError):
            if file not in self._data and (is_netcdf(Path(file)) or is_grib(Path(file))):
                self._data.add(file)
        return file in self._data


class Patterns:
    def __init__(self, texts: Sequence[str], name: str) -> None:
        self._name, self._patterns = name, [*map(_Pattern, texts)]
        if any(own.fields != self._patterns[0].fields for own in self._patterns):
            raise ValueError("either all patterns have {cycle} or none, and likewise {member}")

    def runs(self) -> dict[RunName, dict[str, Stamp]]:
        found: dict[RunName, dict[str, Stamp]] = {}
        for match in (match for own in self._patterns for match in own.matches()):
            if stamp := Stamp.of(match.string):
                parts = match.groupdict()
                name = RunName(self._name, parts.get("cycle", ""), parts.get("member", ""))
                found.setdefault(name, {})[match.string] = stamp
        return found
