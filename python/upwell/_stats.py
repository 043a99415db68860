"""Answers "why was my job slow?" for one handle."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta

from upwell import _native

_TIERS = ("memory", "disk", "archive")
_COUNTS = ("read_bytes", "retries", "already_there", "ahead_bytes", "vain_bytes")


@dataclass(frozen=True)
class ReaderStats:
    """Each read counts for the slowest tier that one of its chunks was in when it arrived."""

    reads: dict[str, int]
    waited_s: dict[str, float]
    read_bytes: int
    retries: int
    pattern: str  # What the prefetcher learned, in plain words.
    already_there: int  # Reads that were served from this process, and count as from memory.
    ahead_bytes: int  # Fetched before they were asked for.
    vain_bytes: int  # Those of them that were let go unread.

    @classmethod
    def of(cls, stats: _native.ReaderStats) -> "ReaderStats":
        return cls(
            reads=dict(zip(_TIERS, stats.reads, strict=True)),
            waited_s=dict(zip(_TIERS, map(timedelta.total_seconds, stats.waited), strict=True)),
            pattern=stats.pattern,
            **{name: getattr(stats, name) for name in _COUNTS},
        )

    @classmethod
    def total(cls, parts: Sequence["ReaderStats"]) -> "ReaderStats":
        return cls(
            reads={tier: sum(part.reads[tier] for part in parts) for tier in _TIERS},
            waited_s={tier: sum(part.waited_s[tier] for part in parts) for tier in _TIERS},
            pattern="; ".join(sorted({part.pattern for part in parts} - {""})),
            **{name: sum(getattr(part, name) for part in parts) for name in _COUNTS},
        )

    def __str__(self) -> str:
        lines = [
            f"{sum(self.reads.values())} reads of {self.read_bytes / 2**20:.1f} MiB in all waited "
            f"{sum(self.waited_s.values()):.3f} s, with {self.retries} retries",
            *(f"  {t:8}{self.reads[t]:8} reads {self.waited_s[t]:10.3f} s" for t in _TIERS),
            f"read ahead: {self.already_there} reads were already there, and "
            f"{self.vain_bytes / 2**20:.1f} of {self.ahead_bytes / 2**20:.1f} MiB came in vain",
            f"pattern: {self.pattern or 'none learned'}",
        ]
        return "\n".join(lines)
