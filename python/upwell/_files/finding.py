"""Turns the paths and patterns that a user names into a list of netCDF files and Zarr stores."""

import contextlib
import glob
import itertools
import os
import re
import zipfile
from collections.abc import Iterable
from pathlib import Path

from upwell._files import classic
from upwell._files.remote import BUCKET_SCHEME, AnyPath, RemotePath
from upwell._session import Session
from upwell.errors import PermissionDenied

StrPath = str | os.PathLike[str]

METADATA_FILES = ("zarr.json", ".zgroup", ".zarray")
GRIB_SIGNATURE = rb"(?!CDF|\x89HDF).*GRIB"  # A bulletin's heading may come first.
_NETCDF_SUFFIXES = {".nc", ".nc3", ".nc4", ".cdf", ".netcdf"}
_COMPRESSED_SUFFIXES = {".gz", ".bz2", ".xz", ".zst", ".z"}
_REPOSITORY_MARKS = "repo", "refs/branch.main/ref.json"
_HDF5_SIGNATURE = b"\x89HDF"
_SIGNATURES = (*classic.SIGNATURES, _HDF5_SIGNATURE)


def _has_signature(file: AnyPath) -> bool:
    if not file.is_file():
        return False
    if isinstance(file, RemotePath):
        return file.read(0, 4) in _SIGNATURES
    with file.open("rb") as raw:
        return raw.read(4) in _SIGNATURES


def is_hdf5(file: str) -> bool:
    with contextlib.suppress(FileNotFoundError), open(file, "rb") as raw:
        return raw.read(4) == _HDF5_SIGNATURE
    return False


def has_metadata(folder: AnyPath) -> bool:
    """Whether it is a Zarr array or group."""
    return any((folder / name).is_file() for name in METADATA_FILES)


def _holds_repository(folder: AnyPath) -> bool:
    return (folder / "snapshots").is_dir() and any(
        (folder / m).is_file() for m in _REPOSITORY_MARKS
    )


def is_repository(address: str) -> bool:
    """Whether it is one of Icechunk's, of either version of that format."""
    if not address.startswith(BUCKET_SCHEME):
        return _holds_repository(Path(address))
    from upwell._files.bucket import Bucket

    with (bucket := Bucket(address)).errors():
        return any(map(bucket.has, _REPOSITORY_MARKS))


def is_store(path: AnyPath) -> bool:
    return path.is_dir() or path.name.lower().endswith(".zip")


def _is_zipped_store(file: AnyPath) -> bool:
    if not file.name.lower().endswith(".zip") or file.name.startswith("."):
        return False
    if isinstance(file, RemotePath) or not zipfile.is_zipfile(file):
        return ".zarr" in file.name.lower()
    with zipfile.ZipFile(file) as zipped:
        return any(name.rpartition("/")[2] in METADATA_FILES for name in zipped.namelist())


def leads_nowhere(entry: AnyPath) -> bool:
    """Whether an entry of a folder is a broken link, or one that the nodes may not follow."""
    if isinstance(entry, RemotePath):
        return entry.is_file() and not entry.entry.pin
    return entry.is_symlink() and not entry.exists()


def is_grib(file: Path) -> bool:
    if not file.is_file() or file.suffix.lower() in _NETCDF_SUFFIXES or is_store(file):
        return False
    with file.open("rb") as raw:
        return bool(re.match(GRIB_SIGNATURE, raw.read(128), re.DOTALL))


def is_netcdf(file: AnyPath) -> bool:
    """By its name too, so that a damaged or compressed file is refused rather than passed over."""
    stem, suffix = os.path.splitext(file.name.lower())
    suffix = os.path.splitext(stem)[1] if suffix in _COMPRESSED_SUFFIXES else suffix
    is_named = suffix in _NETCDF_SUFFIXES
    if file.name.startswith("."):  # Such as macOS's ._a.nc, or a copy that rsync has under way.
        return is_named and _has_signature(file)
    return is_named or _has_signature(file)


def _inside(folder: AnyPath) -> list[AnyPath]:
    """The netCDF files and Zarr stores in a directory or, if it has no files, further down."""
    if has_metadata(folder) or _holds_repository(folder):
        return [folder]
    entries: list[AnyPath] = sorted(folder.iterdir(), key=lambda entry: entry.name)
    kinds = [(entry, entry.is_dir()) for entry in entries]
    files = [entry for entry, is_dir in kinds if not is_dir and is_netcdf(entry)]
    for entry in () if files else entries:  # Beside files, no folder would be a source.
        if not entry.name.startswith(".") and leads_nowhere(entry):
            raise ValueError(f"{entry} is a broken link; mend it, or name the files without it")
    folders = (entry for entry, is_dir in kinds if is_dir and not entry.name.startswith("."))
    deeper = [found for entry in folders for found in _inside(entry)]
    deeper += (entry for entry, is_dir in kinds if not is_dir and _is_zipped_store(entry))
    if files and deeper:
        other = str(deeper[0]).removeprefix(f"{folder}/")
        raise ValueError(
            f"{folder} holds both {files[0].name} and {other}, which may "
            f"not belong together; name the files, as in {folder}/*{files[0].suffix}"
        )
    return files or deeper


def _sources_in(path: AnyPath) -> list[AnyPath]:
    found = _inside(path) if path.is_dir() else []
    for entry in found:
        if entry is not path and entry.is_dir() and not has_metadata(entry):
            raise ValueError(f"{path} holds the Icechunk repository {entry}; import that by itself")
        if not entry.is_dir() and is_store(entry):
            raise ValueError(f"{path} holds the zipped store {entry}; name each store, or unzip it")
    # Some writers leave out a Zarr group's own metadata, so a folder of stores is one store.
    return [path] if all(entry.is_dir() for entry in found) else found


def _absolute(path: str) -> str:
    """Links keep their names, which may order a series, unless ".." leads back out of them."""
    above, dots, below = f"/{path}/".rpartition("/../")
    if dots:
        path = os.path.join(os.path.realpath(f"{above}/.."[1:]), below.lstrip("/"))
    return os.path.abspath(path)


def _remote_matches(session: Session, source: str) -> list[AnyPath]:
    if (path := RemotePath(session, source.rstrip("/"))).exists():
        return [path]
    names = path.path.split("/")
    fixed = list(itertools.takewhile(lambda name: not glob.has_magic(name), names))
    found = RemotePath(session, "/".join(fixed)).glob(names[len(fixed) :])
    return [match for _, match in sorted({str(match): match for match in found}.items())]


def _matches(source: str, session: Session | None) -> list[AnyPath]:
    if source.startswith(BUCKET_SCHEME):
        if session is None:
            raise ValueError(f"{source} is in S3; attach it, or download it and import that")
        return _remote_matches(session, source)
    local = [source] if os.path.exists(source) else sorted(glob.glob(source, recursive=True))
    if not local and session and os.path.isabs(source):
        with contextlib.suppress(PermissionDenied):
            return _remote_matches(session, _absolute(source))
    return [Path(_absolute(match)) for match in local]


def expand(sources: StrPath | Iterable[StrPath], session: Session | None = None) -> list[str]:
    """Absolute paths. With `session`, its nodes look for what this machine does not have.

    Raises FileNotFoundError for a source that matches nothing.
    """
    files: list[str] = []
    given = [sources] if isinstance(sources, str | os.PathLike) else sources
    for source in map(os.path.expanduser, map(str, given)):
        if session is None and source.startswith(BUCKET_SCHEME) and is_repository(source):
            files.append(source)
        elif matches := _matches(source, session):
            files += (str(file) for match in matches for file in _sources_in(match))
        else:
            raise FileNotFoundError(f"there is no file or directory {source}")
    if not files:
        raise ValueError("there are no sources; name at least one file")
    return files
