"""`upwell import`, `upwell attach`, `upwell export` and `upwell mirror`."""

import argparse
import atexit
import gc
import glob
import logging
import os
import re
import sys
from typing import Any, NoReturn

import upwell

GC_THRESHOLD = 100_000

_IMPORT_HELP = """\
Copies netCDF, GRIB, Zarr or Icechunk into the cluster. Several files are joined along time.
NAME appears only once it is whole. Run the same command again to resume.

Example:
  upwell import run/*.nc --name ocean --chunks time=1,lat=256,lon=256
  upwell import run/tomorrow.nc --name ocean --append
  upwell import 'out/ocean_*.nc' ocean --follow    # goes on as files appear and grow
  upwell import 'out/{cycle}/{member}/*.grib2' forecast --follow
  upwell import gfs.*.grib2 forcing    # NAME may also come last
"""
_ATTACH_HELP = """\
Makes a dataset of netCDF files or Zarr stores, which the nodes then read where they are.
They must lie in a directory or bucket that the setting `sources` lists, and may only grow.
NAME appears only once it is whole. Run the same command again to resume.

Example:
  upwell attach s3://archive/reanalysis.zarr --name reanalysis
  upwell attach /archive/run --name ocean
  upwell attach /archive/run/tomorrow.nc --name ocean --append
  upwell attach --name reanalysis --append    # the steps that its Zarr store has gained
"""
_EXPORT_HELP = """\
Copies one version of an array or a group to a Zarr v3 store (.zarr) or a netCDF file (.nc).
TARGET appears only once it is whole. Run the same command again to resume a Zarr store.

Example:
  upwell export ocean january.zarr --select time=2027-01-01:2027-01-31
  upwell export ocean s3://public/ocean.zarr
"""
_MIRROR_HELP = """\
Keeps the published steps of a group in a directory or a bucket, as a Zarr v3 store or an
Icechunk repository. Each run sends only what has changed, and may be killed at any time.
TARGET must be empty, or this group's mirror.

Example:
  upwell mirror ocean s3://public/ocean.zarr --follow
"""


def _pairs(text: str) -> list[tuple[str, str]]:
    return [(dim, value) for dim, _, value in (pair.rpartition("=") for pair in text.split(","))]


class _ByDimension(argparse.Action):
    """Gathers what all uses of a flag give."""

    def __call__(self, _: Any, options: argparse.Namespace, pairs: Any, __: Any = None) -> None:
        known = dict(getattr(options, self.dest) or {})
        for dim, value in pairs:
            if dim in known:
                raise argparse.ArgumentError(self, f"{dim!r} is given twice")
            known[dim] = value
        setattr(options, self.dest, known)


def lengths(text: str) -> list[tuple[str, int]]:
    return [(dim, int(value)) for dim, value in _pairs(text)]


def slices(text: str) -> list[tuple[str, slice]]:
    result = []
    for dim, value in _pairs(text):
        # A time of day has colons too, but only a date begins with a year and a dash.
        if dates := re.fullmatch(r"(|\d{4}-.*?):(|\d{4}-.*)", value):
            result.append((dim, slice(dates[1] or None, dates[2] or None)))
        elif re.match(r"\d{4}-", value):
            result.append((dim, slice(value, value)))
        else:
            start, stop = (int(bound) if bound else None for bound in value.split(":"))
            result.append((dim, slice(start, stop)))
    return result


def count(text: str) -> int:
    if not 1 <= int(text) <= 256:
        raise ValueError(text)
    return int(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="upwell")
    verbs = parser.add_subparsers(dest="verb", required=True)
    common = argparse.ArgumentParser(add_help=False)
    add = common.add_argument
    add("--cluster", metavar="HOST:PORT", help="default: UPWELL_CLUSTER")
    add("--credentials", metavar="DIR", help="if they are not in the usual places")
    add("--workers", type=count, default=argparse.SUPPRESS, help="blocks or files at once")
    shared = argparse.ArgumentParser(add_help=False, parents=[common])
    add = shared.add_argument
    add("--replace", "--overwrite", action="store_true", help="replace what has that name")
    add("--progress", action=argparse.BooleanOptionalAction, help="default: on a terminal")
    style: dict[str, Any] = {
        "parents": [shared],
        "formatter_class": argparse.RawDescriptionHelpFormatter,
    }

    adds = {}
    for verb, description, many in (("attach", _ATTACH_HELP, "*"), ("import", _IMPORT_HELP, "+")):
        add = adds[verb] = verbs.add_parser(verb, description=description, **style).add_argument
        add("sources", nargs=many, metavar="SOURCE")
        add("--name", required=verb == "attach")
        add("--append", action="store_true", help="add the files' steps to NAME, if it exists")
        add("--dim", help="the dimension to join files along (default: their time)")
        add("--keep-order", action="store_true", help="join files as given, not by their times")
        add("--skip", action="append", default=[], metavar="VARIABLE", help="leave it out")
    for flag, text in [
        ("--refresh", "compare NAME's files with how they were attached, and checksum them"),
        # Accepts copied files that have no checksums, on the user's word, which may hide a change.
        # For files that were only moved. See journal/changed-sources.md, for the next flag too.
        ("--trust-times", "with --refresh: vouch for files of the same size and modification time"),
        # Accepts missing cells, which a writer that is halfway leaves too. For when it has ended.
        ("--finished", "the store's writer has ended, so missing cells are final"),
        ("--discard-writes", "let --replace discard writes to NAME"),
    ]:
        adds["attach"](flag, action="store_true", help=text)
    adds["import"]("--follow", action="store_true", help="go on, and publish each finished step")
    adds["import"](
        "--chunks",
        type=lengths,
        action=_ByDimension,
        metavar="DIM=N,...",
        help="chunk lengths; -1 is the whole",
    )

    add = verbs.add_parser("export", description=_EXPORT_HELP, **style).add_argument
    add("name", metavar="NAME")
    add("target", metavar="TARGET")
    add(
        "--select",
        type=slices,
        action=_ByDimension,
        metavar="DIM=A:B,...",
        help="only indices A to B-1, or dates A to B",
    )
    add("--view", choices=["cube", "best"], help="join NAME's cycles and members into one dataset")
    add("--compress", action=argparse.BooleanOptionalAction, help="deflate a netCDF file")
    add("--snapshot", help="export this named snapshot")
    add("--archive", help="read a backup or a stopped cluster's archive, with no cluster")
    add("--at", metavar="MOMENT", help="with --archive: a version, or a time in UTC")

    style["parents"] = [common]
    add = verbs.add_parser("mirror", description=_MIRROR_HELP, **style).add_argument
    add("name", metavar="GROUP")
    add("target", metavar="TARGET")
    for flag, text in [
        ("--follow", "go on, and send each change as it is made"),
        ("--icechunk", "keep an Icechunk repository, with a commit for each update"),
        ("--unpublished", "also copy steps that are not published, and so may be half written"),
        # Reads all cells on both sides. For a copy that was damaged. See journal/mirror.md.
        ("--recheck", "compare every chunk with the cluster's, as after a recovery"),
    ]:
        add(flag, action="store_true", help=text)
    return parser


def _follow(cluster: upwell.Cluster, options: dict[str, Any]) -> NoReturn:
    # A reader's lock would make the model's next opening fail. HDF5 reads this as it is loaded.
    os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
    from upwell._follow.follower import follow

    logging.basicConfig(format="upwell import: %(message)s")
    logging.getLogger("upwell.follow").setLevel(logging.INFO)
    unused = ("append", "progress", "replace", "keep_order")
    follow(cluster=cluster, **{key: own for key, own in options.items() if key not in unused})


def main(words: list[str]) -> int:
    """Returns the exit code."""
    options = vars((parser := _parser()).parse_args(words))
    verb, refresh = options.pop("verb"), options.pop("refresh", False)
    trust_times = options.pop("trust_times", False)
    if trust_times and not refresh:
        parser.error("--trust-times goes with --refresh")
    if verb == "attach" and refresh == bool(options["sources"] or options["append"]):
        parser.error("attach takes either SOURCE, --append or --refresh")
    if verb == "import" and options["name"] is None:
        options["name"] = last = options["sources"].pop()
        if not options["sources"] or glob.has_magic(last) or os.path.lexists(last):
            parser.error(f"{last} may be a source; pass --name to name the dataset")
    follows = verb == "import" and options.pop("follow")
    if follows and (options["replace"] or options["keep_order"]):
        parser.error("--follow goes on from NAME's times, so it takes no --replace or --keep-order")
    archive, at = options.pop("archive", None), options.pop("at", None)
    address, credentials = options.pop("cluster"), options.pop("credentials")
    if address if archive else at:
        parser.error("give either --cluster, or --archive and perhaps --at")
    # A long series is millions of objects that all stay, and collecting would visit them often.
    gc.set_threshold(GC_THRESHOLD)
    atexit.register(gc.freeze)
    try:
        if follows:
            _follow(upwell.connect(address, credentials=credentials), options)
        run = getattr(upwell, f"{verb}_files")
        if archive:
            cluster = upwell.open_archive(archive, at=at)
        else:
            cluster = upwell.connect(address, credentials=credentials)
        if cluster.moment:
            print(f"As of version {cluster.moment.version}.", file=sys.stderr)
        if refresh:
            upwell.refresh_files(cluster.open(options["name"]), trust_times=trust_times)
        elif verb == "mirror":
            logging.basicConfig(format="upwell mirror: %(message)s")
            logging.getLogger("upwell.mirror").setLevel(logging.INFO)
            run(cluster.open(options.pop("name")), **options)
        elif verb != "export":
            run(cluster=cluster, **options)
        else:
            run(cluster.open(options.pop("name"), snapshot=options.pop("snapshot")), **options)
    except (upwell.Error, OSError, ValueError, TypeError, RuntimeError, ImportError) as error:
        print(f"upwell {verb}: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print(f"upwell {verb}: interrupted; run it again to go on", file=sys.stderr)
        return 130
    return 0
