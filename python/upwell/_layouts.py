"""Describes an array's second layouts."""

from collections.abc import Iterable
from dataclasses import dataclass

from upwell import _native
from upwell._spec import Chunks, chunk_lengths


@dataclass(frozen=True)
class Layout:
    """A copy of an array in other chunks, which the store keeps up by itself."""

    chunks: dict[str, int]
    built: bool  # Whether it has had all the steps that were there when it was added.
    steps_behind: int  # New or rewritten steps, which reads take from the array's own chunks.
    trouble: str  # Why some steps cannot be copied, if that is so.

    @classmethod
    def of(cls, info: _native.LayoutInfo, dims: Iterable[str]) -> "Layout":
        chunks = dict(zip(dims, info.chunks, strict=True))
        return cls(chunks, info.built, info.steps_behind, info.trouble)


def layout_chunks(chunks: Chunks | Layout, spec: _native.ArraySpec) -> list[int]:
    """A dimension that is not named gets a length of 1, and -1 is the whole dimension."""
    given = chunks.chunks if isinstance(chunks, Layout) else chunks
    return chunk_lengths(given, spec, [1] * len(spec.dims))
