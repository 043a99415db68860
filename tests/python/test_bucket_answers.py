"""Exports and mirrors trust S3's answers no further than the nodes do in host/s3_test.cpp."""

import contextlib
import itertools
import os
from unittest import mock

import numpy as np
import pytest
from mirrored import new_run, of_copy, of_source, on_other_machines, repository, store_of
from scripted_s3 import S3, refusal

import upwell
from upwell._files import bucket
from upwell._files.bucket import Bucket

DATE = {"Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
PAGE = 200, {}, b"<html>Down for maintenance</html>"
SERVED_PAGE = 200, DATE | {"ETag": '"5f-abc"', "Content-Type": "text/html; charset=utf-8"}, PAGE[2]
NO_WAY_ON = 200, {}, b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
CUT_LIST = 200, {}, b"<ListBucketResult><Contents><Key>p/a</Key></Contents><Cont"
PROXYS_404 = 404, {}, b"a proxy"
HIDDEN_ERROR = refusal(200, "ServiceUnavailable")
URL = "s3://b/team/run.zarr"


@pytest.fixture
def s3(monkeypatch):
    monkeypatch.setattr(bucket, "_heeding", set())
    with S3() as server, mock.patch.dict(os.environ, server.variables):
        yield server
        server.shutdown()


@pytest.fixture
def place(s3):
    s3.objects["p/a"] = b"cells"
    with (own := Bucket("s3://b/p")).errors():
        yield own


def answering(s3, answers, when=lambda *_: True):
    """Gives those that are left."""
    left = list(answers)
    s3.intercept = lambda *request: left.pop(0) if left and when(*request) else None
    return left


def is_copy(method, key, query, headers):
    return "x-amz-copy-source" in headers


def deny_missing_keys(s3, prefix):
    def intercept(method, key, query, headers):
        is_listed = "list-type" in query
        if is_listed and not query.get("prefix", "").startswith(prefix):
            return refusal(403, "AccessDenied")
        is_missing = method in ("GET", "HEAD") and not is_listed and key not in s3.objects
        return refusal(403, "AccessDenied") if is_missing else None

    s3.intercept = intercept


@pytest.mark.parametrize(
    "answer",
    [PAGE, SERVED_PAGE, PROXYS_404, refusal(404, "NoSuchBucket"), refusal(403, "AccessDenied"),
     refusal(400, "ExpiredToken"), refusal(301, "PermanentRedirect")],
)  # fmt: skip
def test_only_the_store_says_what_an_object_holds_or_that_it_is_missing(s3, place, answer):
    answering(s3, [answer])
    with pytest.raises(OSError, match="cannot use"), place.errors():
        place.get("a")
    answering(s3, [answer])
    with contextlib.suppress(OSError), place.errors():
        assert place.has("a")
    assert (place.get("a")[0], place.get("b"), place.has("b")) == (b"cells", None, False)


def test_an_object_that_reads_like_an_error_is_an_object(place):
    place.put("a", HIDDEN_ERROR[2])
    assert place.get("a")[0] == HIDDEN_ERROR[2]


@pytest.mark.parametrize("answer", [PAGE, HIDDEN_ERROR, refusal(400, "IncompleteBody")])
@pytest.mark.parametrize("call", ["put", "delete"])
def test_a_write_needs_its_receipt(s3, place, answer, call):
    answering(s3, [answer], lambda method, *_: method != "HEAD")
    with pytest.raises(OSError, match="cannot use"), place.errors():
        place.put("a", b"new") if call == "put" else place.delete(["a"])


@pytest.mark.parametrize("answer", [PAGE, HIDDEN_ERROR])
@pytest.mark.parametrize("old", [{}, {"q/a": b"other"}])
def test_a_copy_is_tried_until_it_is_seen(s3, place, answer, old):
    s3.objects |= old
    answering(s3, [answer] * 9, is_copy)
    with pytest.raises(OSError, match="did not copy"):
        place.copy("a", Bucket("s3://b/q"))
    place.copy("a", Bucket("s3://b/q"))
    assert s3.objects["q/a"] == b"cells"


def test_one_bad_answer_is_no_empty_listing(s3, place):
    for answer in (PAGE, HIDDEN_ERROR, NO_WAY_ON):
        answering(s3, [answer])
        assert [*place.listed()] == ["a"]
    answering(s3, [CUT_LIST])
    with pytest.raises(OSError, match="cannot use"), place.errors():
        [*place.listed()]


def test_a_denied_key_is_missing_only_if_a_listing_lacks_it(s3, place):
    s3.objects["p/b.copy"] = b""
    deny_missing_keys(s3, "p/")
    assert (place.get("b"), place.has("b")) == (None, False)
    deny_missing_keys(s3, "elsewhere/")
    with pytest.raises(PermissionError), place.errors():
        place.get("b")


@pytest.mark.parametrize("write", [upwell.export_files, upwell.mirror_files])
def test_a_key_for_its_own_prefix_is_enough(store, name, s3, write):
    run = new_run(store, name, 0, 6)
    options = {"replace": True} if write is upwell.export_files else {}
    for value in (1, np.nan):
        run["sst"][0] = value
        deny_missing_keys(s3, "team/")
        write(run, URL, **options)
        answering(s3, [])
        np.testing.assert_equal(of_copy(store_of(URL)), of_source(run))


@pytest.mark.parametrize("ignored", ["if-match", "if-none-match"])
def test_a_server_that_ignores_conditions_is_refused(store, name, s3, ignored):
    s3.intercept = lambda method, key, query, headers: headers.pop(ignored, None) and None
    with pytest.raises(PermissionError, match="ignores the conditions"):
        upwell.export_files(new_run(store, name, 0), URL)
    assert not s3.objects


def without_last(s3, query):
    status, headers, body = s3.listing(query)
    head, _, last = body.rpartition(b"<Contents>")
    return status, headers, head + last.partition(b"</Contents>")[2] if head else body


def each_lie(s3):
    """Yields once for each request and wrong answer, with the bucket put back, until the last."""
    before = dict(s3.objects)

    def intercept(method, key, query, headers):
        if "claim" in key or "claim" in query.get("prefix", ""):
            return None
        if "list-type" in query:
            lie = without_last(s3, query)
        elif is_copy(method, key, query, headers):
            lie = HIDDEN_ERROR
        elif method == "GET":
            lie = refusal(404, "NoSuchKey")
        elif method == "PUT" and "/c/" in key:
            lie = 200, {"ETag": '"lost"'}, b""
        else:
            return None
        return lie if next(count) == number else None

    for number in itertools.count():
        s3.objects, s3.intercept, count = dict(before), intercept, itertools.count()
        yield number
        if next(count) <= number:
            return


def test_no_wrong_answer_spoils_a_store_that_is_replaced(store, name, s3):
    (group := store.create_group(name)).create_array("z", 3, "f4", chunks=(1,))[:] = 1
    upwell.export_files(group, URL)
    old, group["z"][:] = of_source(group), [2, 2, np.nan]
    for number in each_lie(s3):
        try:
            upwell.export_files(group, URL, replace=True, workers=1)
            wanted = of_source(group)
        except OSError:
            wanted = old
        s3.intercept = lambda *_: None
        np.testing.assert_equal(of_copy(store_of(URL)), wanted, str(number))
    assert number > 10


def test_no_wrong_answer_lets_an_export_delete_other_objects(store, name, s3):
    run, s3.objects["team/run.zarr/thesis"] = new_run(store, name, 0), b"words"
    for lies in range(9):
        answering(s3, [PAGE] * lies, lambda m, k, query, h: query.get("prefix") == "team/run.zarr/")
        try:
            upwell.export_files(run, URL)
        except FileExistsError:
            assert lies < 6
        assert s3.objects["team/run.zarr/thesis"] == b"words"
        s3.objects = {"team/run.zarr/thesis": b"words"}


def test_a_repository_that_is_said_to_be_missing_is_not_made_anew(store, name, s3):
    upwell.mirror_files(run := new_run(store, name, 0), URL, icechunk=True)
    first = repository(URL).lookup_branch("main")
    with mock.patch("upwell._mirror.icechunk_repository._exists", return_value=False):
        run["sst"][0] = 1
        upwell.mirror_files(run, URL, icechunk=True)
    assert first in [commit.id for commit in repository(URL).ancestry(branch="main")]


def test_a_folder_that_cannot_be_read_is_not_taken_for_empty(store, name, tmp_path, monkeypatch):
    upwell.export_files(run := new_run(store, name, 0), target := tmp_path / "run.zarr")
    (target / "kept/cluster").mkdir(parents=True)
    (kept := target / "kept/cluster/0123456789abcdef").touch()

    def scandir(path, real=os.scandir):
        if path == str(target / "kept"):
            raise OSError("the disk has failed")
        return real(path)

    monkeypatch.setattr(os, "scandir", scandir)
    with pytest.raises(OSError, match="the disk has failed"):
        upwell.export_files(run, target, replace=True)
    assert kept.exists()


def overtaken(s3, monkeypatch, is_held, update, rival):
    """The update's first such request lands once `rival` has returned, and it learns nothing."""
    held = []

    def answer(method, url, headers, body, real=s3.answer):
        if held or is_held(method, url, body):
            held.append((method, url, headers, body))
            return refusal(400, "Unheard")
        return real(method, url, headers, body)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="Unheard"):
        patch.setattr(s3, "answer", answer)
        update()
    rival()
    s3.answer(*held[0])


@pytest.fixture
def mirror(store, name, s3, monkeypatch):
    on_other_machines(monkeypatch, silent=True)
    return lambda **options: upwell.mirror_files(store[name], URL, workers=1, **options)


@pytest.mark.parametrize(("first", "later"), [(0.5, 1), (np.nan, 1), ("old", "new")])
@pytest.mark.parametrize("held", ["/c/", "zarr.json"])
def test_a_late_put_spoils_no_mirror_whose_cells_were_changed_back(
    store, name, s3, mirror, monkeypatch, first, later, held
):
    array = store.create_array(f"{name}/v", 2, "U3" if first == "old" else "f4")

    def change(value):
        array[:], array.attrs["note"] = value, str(value)

    def rival():
        change(first)
        mirror()

    rival()
    before = of_copy(store_of(URL), False)
    change(later)
    overtaken(s3, monkeypatch, lambda m, url, _: m == "PUT" and held in url, mirror, rival)
    np.testing.assert_equal(of_copy(store_of(URL), False), before)
    mirror(recheck=True)
    assert any("/c/" in key for key in s3.objects) == (first == first)


def changes_a_chunk(method, url, body):
    return (method == "PUT" and "/c/" in url) or (method == "POST" and b"/c/" in body)


@pytest.mark.parametrize("way", ["overwritten", "withdrawn"])
def test_a_late_emptying_of_a_chunk_spoils_no_mirror(store, name, s3, mirror, monkeypatch, way):
    def rival():
        array[1] = 1
        array.publish(1)
        mirror()

    array = store.create_array(f"{name}/v", 0, "f4", dims="time", chunks=1)
    store[name].append({"v": [1, 1]})
    mirror()
    if way == "overwritten":
        array[1] = np.nan
    else:
        store[name].unpublish(1)
    overtaken(s3, monkeypatch, changes_a_chunk, mirror, rival)
    assert of_copy(store_of(URL))["v"][1].tolist() == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deletion can have no condition")
def test_a_late_deletion_of_a_replaced_array_spoils_no_mirror(store, name, s3, mirror, monkeypatch):
    def create():
        store.create_array(f"{name}/v", 2, "f4")[:] = 1

    create()
    mirror()
    store.delete(f"{name}/v")
    create()
    overtaken(s3, monkeypatch, changes_a_chunk, mirror, mirror)
    assert of_copy(store_of(URL))["v"][1].tolist() == [1, 1]
