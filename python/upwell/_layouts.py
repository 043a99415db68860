"""Describes an array's second layouts."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from upwell import _native
from upwell._spec import Chunks, extents


@dataclass(frozen=True)
class Layout:
    """A copy of an array in other chunks, which the store keeps up by itself."""

    chunks: dict[str, int]
    built: bool  # Whether it has had all the steps that were there when it was added.
    steps_behind: int  # New or rewritten steps, which reads take from the array's own chunks.
    trouble: str  # Why some steps cannot be copied, if that is so.


def layouts_of(info: _native.ArrayInfo) -> list[Layout]:
    return [
        Layout(
            dict(zip(info.spec.dims, one.chunks, strict=True)),
            one.built,
            one.steps_behind,
            one.trouble,
        )
        for one in info.layouts
    ]


def layout_chunks(chunks: Chunks | Layout, spec: _native.ArraySpec) -> list[int]:
    """A dimension that is not named gets a length of 1, and -1 is the whole dimension."""
    if isinstance(chunks, Layout):
        chunks = chunks.chunks
    if isinstance(chunks, Mapping):
        if unknown := chunks.keys() - set(spec.dims):
            raise ValueError(f"there is no dimension {unknown.pop()!r}, only {tuple(spec.dims)}")
        chunks = [chunks.get(dim, 1) for dim in spec.dims]
    wanted = list(chunks) if isinstance(chunks, Iterable) else [chunks] * len(spec.dims)
    whole = dict(enumerate(spec.shape))
    return extents(whole.get(dim) or 1 if n == -1 else n for dim, n in enumerate(wanted))
