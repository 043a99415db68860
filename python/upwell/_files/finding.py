"""Turns the paths and patterns that a user names into a list of netCDF files and Zarr stores."""

import glob
import os
from collections.abc import Iterable
from pathlib import Path

from upwell._files import netcdf_source, zarr_source

StrPath = str | os.PathLike[str]

_NETCDF_SUFFIXES = {".nc", ".nc3", ".nc4", ".cdf", ".netcdf"}
_COMPRESSED_SUFFIXES = {".gz", ".bz2", ".xz", ".zst", ".z"}


def _is_netcdf(file: Path) -> bool:
    """By its name too, so that a damaged or compressed file is refused rather than passed over."""
    name = Path(file.name.lower())
    name = Path(name.stem) if name.suffix in _COMPRESSED_SUFFIXES else name
    is_named = name.suffix in _NETCDF_SUFFIXES
    if file.name.startswith("."):  # Such as macOS's ._a.nc, or a copy that rsync has under way.
        return is_named and file.is_file() and netcdf_source.has_signature(file)
    return is_named or (file.is_file() and netcdf_source.has_signature(file))


def _inside(folder: Path) -> list[Path]:
    """The netCDF files and Zarr stores in a directory or, if it has no files, further down."""
    if zarr_source.has_metadata(folder):
        return [folder]
    entries = sorted(folder.iterdir())
    files = [entry for entry in entries if not entry.is_dir() and _is_netcdf(entry)]
    folders = (entry for entry in entries if entry.is_dir() and not entry.name.startswith("."))
    deeper = [found for entry in folders for found in _inside(entry)]
    if files and deeper:
        raise ValueError(
            f"{folder} holds both {files[0].name} and {deeper[0].relative_to(folder)}, which may "
            f"not belong together; name the files, as in {folder}/*{files[0].suffix}"
        )
    return files or deeper


def _sources_in(path: Path) -> list[Path]:
    found = _inside(path) if path.is_dir() else []
    # Some writers leave out a Zarr group's own metadata, so a folder of stores is one store.
    return [path] if all(entry.is_dir() for entry in found) else found


def expand(sources: StrPath | Iterable[StrPath]) -> list[str]:
    """Absolute paths. Raises FileNotFoundError for a source that matches nothing."""
    files: list[str] = []
    for source in map(str, [sources] if isinstance(sources, str | os.PathLike) else sources):
        matches = [source] if os.path.exists(source) else sorted(glob.glob(source, recursive=True))
        if not matches:
            raise FileNotFoundError(f"there is no file or directory {source}")
        files += (os.path.abspath(file) for match in matches for file in _sources_in(Path(match)))
    if not files:
        raise ValueError("there is nothing to import; name at least one file")
    return files
