"""Fails if two files define a type or an inline variable of one name in one namespace.

The linker takes two such for one, without a word. This relies on clang-format's layout, in which
only what is at namespace scope starts in the first column.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

OPENING = re.compile(r"namespace ?([\w:]*) \{$")
DEFINITION = re.compile(
    r"(?:class|struct|union|enum(?: class)?) (?:\[\[\w+\]\] )?(\w+)(?: final)?(?: : |$| \{)"
    r"|inline [^(=]*?(\w+)(?: =|\{|;)"
)


def definitions(text: str) -> Iterator[str]:
    """Their qualified names, except of those in unnamed namespaces."""
    namespaces: list[str] = []
    for line in text.splitlines():
        if opening := OPENING.match(line):
            namespaces.append(opening[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (found := DEFINITION.match(line)) and all(namespaces):
            yield "::".join([*namespaces, found[1] or found[2]])


def main() -> None:
    files = defaultdict(set)
    for path in sys.argv[1:]:
        for name in definitions(Path(path).read_text()):
            files[name].add(path)
    clashes = [f"{name} is defined in {sorted(at)}" for name, at in files.items() if len(at) > 1]
    sys.exit("\n".join(clashes) or None)


if __name__ == "__main__":
    main()
