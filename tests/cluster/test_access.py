"""Users, their rights, revocation and the audit, on a real cluster with TLS."""

import contextlib
import json
import re
import shutil
import ssl
import threading

import numpy as np
import pytest
import xarray as xr
from harness import wait_until
from test_drain_recovery import recover
from test_page import get

import upwell
from upwell._files.remote import RemotePath


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(tls="on")
    admin = cluster.connect()
    for name in ("forecast/sst", "forecast-secret/sst", "scratch/bo/notes"):
        admin.create_array(name, (4, 8), "int64", dims=("time", "x"))[:] = 5
    return cluster


def add(cluster, name, *rights):
    directory = cluster.dir.parent / f"user-{len(list(cluster.dir.parent.iterdir()))}"
    cluster.run("user", "add", name, "--out", directory, *rights)
    return directory


def test_history_and_the_audit_name_the_user_and_rights_apply_to_moments(cluster):
    ana = cluster.connect(
        credentials=add(cluster, "ana", "--read", "forecast", "--write", "scratch/ana")
    )
    admin = cluster.connect()
    for _ in range(2):
        dataset = xr.Dataset({"v": ("x", np.arange(3))})
        upwell.to_upwell(
            dataset,
            admin.url("scratch/ana"),
            mode="w",
            credentials=ana._session.endpoint.credentials,
        )
    ana["scratch/ana/v"][1] = 9
    admin["scratch/bo/notes"][0] = admin["forecast/sst"][0] = 6
    assert [(moment.user, moment.what) for moment in ana.history()] == [
        ("admin", 'overwrote steps 0:1 of "forecast/sst"'),
        ("ana", 'overwrote steps 1:2 of "scratch/ana/v"'),
        ("ana", 'replaced "scratch/ana"'),
    ]
    issued, own = ana.history()[:2]
    assert ana.open("scratch", at=own).list() == ["ana/v"]
    for denied in (
        lambda: ana.history("scratch/bo"),
        lambda: ana.open("scratch/bo/notes", at=own),
        lambda: ana.revert("scratch", at=own),
        lambda: ana.revert("forecast", at=issued),
        lambda: ana.purge("scratch"),
        lambda: ana["forecast"].keep_history(None),
    ):
        with pytest.raises(upwell.PermissionDenied):
            denied()
    ana.revert("scratch/ana", at=own)
    ana.purge("scratch/ana")
    assert ana["scratch/ana/v"][1] == 1 and len(admin.history("scratch")) == 1

    logs = "".join(path.read_text() for path in (cluster.dir / "logs").glob("*.log"))
    deeds = set(re.findall(r'audit: user "ana" at \S+ (.*) \(client', logs))
    assert deeds == {
        'replaced "scratch/ana"',
        'overwrote steps 1:2 of "scratch/ana/v"',
        'reverted "scratch/ana"',
        'purged the history of "scratch/ana"',
    }


def test_rights_go_by_group(cluster):
    ana = cluster.connect(
        credentials=add(cluster, "ana", "--read", "forecast", "--write", "scratch/ana/")
    )
    sst = ana["forecast/sst"]
    assert (sst[:] == 5).all()
    mine = ana.create_array("scratch/ana/mean", (4,), "int64")
    mine[:] = 1
    upwell.to_upwell(
        xr.Dataset({"v": ("x", np.arange(3))}), ana.create_group("scratch/ana/set"), mode="w"
    )
    with sst.snapshot() as then:
        assert (then[:] == 5).all()
    sst.snapshot("scratch/ana/pin")
    ana.delete_snapshot("scratch/ana/pin")
    cluster.run("snapshots", "--take", "all")

    for refused in (
        lambda: sst.__setitem__(0, 1),
        lambda: sst.attrs.__setitem__("a", 1),
        lambda: sst.drop(time=slice(0, 1)),
        lambda: sst.publish(0),
        lambda: sst.resize((5, 8)),
        lambda: sst.snapshot("mine"),
        lambda: ana.delete("forecast/sst"),
        lambda: ana.delete_snapshot("all"),
        lambda: ana.rename("scratch/ana/mean", "forecast/mean"),
        lambda: ana.rename("forecast/sst", "scratch/ana/sst"),
        lambda: ana.create_group("scratch/anabel"),
        lambda: ana["forecast-secret/sst"],
        lambda: ana["scratch/bo/notes"],
        lambda: ana.open("forecast-secret/sst", snapshot="all"),
        lambda: upwell.to_upwell(xr.Dataset(), ana["forecast"], mode="w"),
        ana.flush,
    ):
        with pytest.raises(upwell.PermissionDenied):
            refused()
    assert (
        "secret" not in cluster.run("ls", "--credentials", ana._session.endpoint.credentials).stdout
    )

    # Rights follow the present name, for a handle that is open and in a snapshot too.
    old = ana.open("forecast/sst", snapshot="all")
    cluster.connect().rename("forecast/sst", "forecast-secret/moved")
    for handle in (sst, old):
        with pytest.raises(upwell.PermissionDenied, match="'ana' may not read"):
            handle[:]


def test_weights_that_cannot_be_read_at_the_same_version_are_refused(cluster):
    bo = cluster.connect(credentials=add(cluster, "bo", "--read=forecast", "--read=scratch"))
    cells, weights = bo["forecast/sst"], bo["scratch/bo/notes"]
    with pytest.raises(upwell.PermissionDenied, match="a group that holds both"):
        cells.reduce("sum", weights=weights)
    assert cells.reduce("sum", weights=weights[...]) == cells.reduce("sum", weights=cells) == 800


@pytest.mark.parametrize(
    ("rights", "readable"),
    [
        ([], []),
        (["--attach=/data"], []),
        (["--write=scratch/bo"], ["scratch/bo/notes"]),
        (["--write=scratch/bo", "--read=/"], ["forecast/sst", "scratch/bo/notes"]),
    ],
)
def test_a_user_reads_only_what_was_granted(cluster, rights, readable):
    bo = cluster.connect(credentials=add(cluster, "bo", *rights))
    for name in ("forecast/sst", "scratch/bo/notes"):
        if name in readable:
            assert bo[name][:].any()
        else:
            with pytest.raises(upwell.PermissionDenied):
                bo[name]


def test_a_revocation_holds_on_open_connections_and_after_a_restart(cluster):
    directory = add(cluster, "ana", "--write", "forecast", "--priority", "high")
    other = add(cluster, "bo", "--read=/")
    sst = cluster.connect(credentials=directory, priority="high")["forecast/sst"]
    sst[0] = sst[1]
    ended = []

    def wait():
        with pytest.raises(upwell.PermissionDenied) as error:
            sst.wait(3, timeout=60)
        ended.append(error)

    waiter = threading.Thread(target=wait)
    waiter.start()
    cluster.run("user", "revoke", "ana")
    for refused in (lambda: sst[:], lambda: sst.__setitem__(0, 1), sst.snapshot):
        with pytest.raises(upwell.PermissionDenied, match="revoked"):
            refused()
    waiter.join()
    assert ended

    add(cluster, "ana")
    cluster.connect().flush()
    cluster.down()
    cluster.up()
    with pytest.raises(upwell.PermissionDenied):
        cluster.connect(credentials=directory)
    assert (cluster.connect(credentials=other)["forecast/sst"][:] == 5).all()


def test_the_commands_say_what_is_wrong_and_leave_nothing_behind(cluster, tmp_path):
    name = '<b>Zoë "Z"</b>'
    directory = add(cluster, name, "--write", "a", "--write", "b/c", "--priority", "high")
    assert json.loads(cluster.run("user", "ls", "--json").stdout) == [
        {"name": name, "read": [], "write": ["a", "b/c"], "priority": "high"}
    ]
    out = ("--out", tmp_path / "new")
    writer = ("--credentials", cluster.dir / "credentials/writer")
    for words, cause in (
        (("add", name, *out), "already exists"),
        (("add", "admin", *out), "name of a role"),
        (("add", "a\nb", *out), "control characters"),
        (("add", "bo", *out, "--write", ""), "name a group"),
        (("add", "bo", *out, "--priority", "top"), "low, normal or high"),
        (("add", "bo", "--out", directory), "not empty"),
        (("add", "bo", *out, *writer), "admin"),
        (("add", "bo", *out, "--credentials", directory), "admin"),
        (("ls", *writer), "admin"),
        (("revoke", name, *writer), "admin"),
        (("revoke", "nobody"), "no user"),
    ):
        assert cause in cluster.run("user", *words, check=False).stderr, words
        assert not (tmp_path / "new").exists()
    assert cluster.run("user", "ls").stdout.count("\n") == 2
    with pytest.raises(ValueError, match="low, normal or high"):
        cluster.connect(priority="urgent")


def test_every_node_logs_who_deleted_replaced_dropped_and_released(cluster):
    ana = cluster.connect(credentials=add(cluster, "ana", "--write", "forecast"))
    ana["forecast/sst"].snapshot("pin")
    ana.delete_snapshot("pin")
    ana["forecast/sst"].drop(time=slice(0, 2))
    upwell.to_upwell(
        xr.Dataset({"v": ("x", np.arange(3))}), ana.create_group("forecast/set"), mode="w"
    )
    cluster.connect(credentials=cluster.dir / "credentials/writer").delete("forecast/sst")
    for node in ("node-1", "node-2", "node-3"):
        wait_until(lambda node=node: 'deleted "forecast/sst"' in cluster.log(node))
        lines = [line for line in cluster.log(node).splitlines() if " at 127.0.0.1:" in line]
        for user, deed in (
            ("admin", 'added user "ana"'),
            ("ana", 'released snapshot "pin"'),
            ("ana", 'dropped steps 0:2 of "forecast/sst"'),
            ("ana", 'replaced "forecast/set"'),
            ("writer", 'deleted "forecast/sst"'),
        ):
            assert any(f'user "{user}" at' in line and deed in line for line in lines), lines


def test_the_status_page_shows_a_user_only_its_own_arrays(cluster):
    token = (add(cluster, "ana", "--read", "forecast") / "token").read_text().strip()
    port = cluster.status()["nodes"][0]["http_port"]
    tls = ssl.create_default_context(cafile=cluster.dir / "credentials/reader/ca.pem")
    tls.check_hostname = False
    status, text = get(port, "/api/arrays", token, tls=tls)
    assert (status, [array["name"] for array in json.loads(text)]) == (200, ["forecast/sst"])
    assert get(port, "/api/dashboard", token, tls=tls)[0] == 200
    cluster.run("user", "revoke", "ana")
    assert get(port, "/api/dashboard", token, tls=tls)[0] == 401


def test_nodes_whose_directory_has_the_admins_token_still_keep_a_role_of_their_own(cluster):
    credentials = cluster.dir / "credentials"
    cluster.down()
    shutil.copy(credentials / "admin/token", credentials / "node/token")
    cluster.up()
    sst = cluster.connect(credentials=credentials / "writer")["forecast/sst"]
    sst[:] = 6
    assert (cluster.connect(credentials=credentials / "reader")["forecast/sst"][:] == 6).all()


def test_top_and_status_show_who_reads(cluster):
    name = '<b>Zoë "Z"</b>'
    credentials = add(cluster, name, "--read=/", "--priority", "high")
    cluster.connect(credentials=credentials, priority="high")["forecast/sst"][:]
    loads = json.loads(cluster.run("status", "--json").stdout)["loads"]
    of_user, of_client = (load for load in loads if load["user"] == name)
    assert (of_user["client"], of_user["priority"]) == ("", "high")
    assert of_client["read_bytes_per_s"] == pytest.approx(of_user["read_bytes_per_s"])
    assert of_client["read_bytes_per_s"] > 0
    shown = cluster.run("top", "--count=1").stdout
    assert name in shown
    assert of_client["client"] in shown


def test_attaching_from_a_place_is_a_right_of_its_own(make_cluster, tmp_path):
    public, private = tmp_path / "files/public", tmp_path / "files/public-not"
    for folder, value in ((public, 1), (private, 2)):
        folder.mkdir(parents=True)
        dataset = xr.Dataset({"v": ("x", np.full(4, value))})
        dataset.to_netcdf(folder / "v.nc")
        dataset.to_zarr(folder / "v.zarr", zarr_format=2)
    (public / "link.nc").symlink_to(private / "v.nc")
    shutil.copytree(public / "v.zarr", public / "linked.zarr")
    (public / "linked.zarr/v/0").unlink()
    (public / "linked.zarr/v/0").symlink_to(private / "v.zarr/v/0")
    cluster = make_cluster(tls="on", sources=tmp_path / "files")
    guest = cluster.connect(credentials=add(cluster, "guest", "--write", "guest"))
    ana = cluster.connect(credentials=add(cluster, "ana", "--write", "ana", "--attach", public))

    for name in ("v.nc", "v.zarr"):
        assert (upwell.attach_files(public / name, ana, f"ana/{name}")["v"][:] == 1).all()
        with pytest.raises(upwell.PermissionDenied, match="--attach"):
            upwell.attach_files(public / name, guest, "guest/v")
    for path in (
        private / "v.nc",
        private / "*.nc",
        private / "v.zarr",
        public / "../public-not/v.nc",
        public / "link.nc",
        public / "linked.zarr",
    ):
        with pytest.raises((upwell.PermissionDenied, upwell.DataLoss), match="--attach"):
            upwell.attach_files(path, ana, "ana/leak")["v"][:]
    assert str(public) in cluster.run("user", "ls").stdout


def test_a_user_restores_into_its_own_group_and_no_other(cluster, tmp_path):
    bo = add(cluster, "bo", "--read=/", "--write", "scratch/bo")
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "scratch/bo/notes", "--credentials", bo, "--as"]
    cluster.run(*restore, "scratch/bo/again")
    assert (cluster.connect()["scratch/bo/again"][:] == 5).all()
    assert "may not write" in cluster.run(*restore, "forecast/notes", check=False).stderr


@pytest.mark.parametrize("replaced", ["data/home/ana/results", "data/home/ana", "store"])
def test_a_link_in_place_of_a_users_folder_leads_nowhere(make_cluster, tmp_path, replaced):
    for root, value in (("data/home/ana", 1), ("data/private", 42)):
        dataset = xr.Dataset({"v": (("time", "x"), np.full((2, 4), value))})
        dataset.to_zarr(tmp_path / root / "results/a.zarr", zarr_format=2)
    (tmp_path / "mount").symlink_to(tmp_path / "data")  # The operator's, outside the sources.
    place = tmp_path / "mount/home/ana/results"
    cluster = make_cluster(sources=tmp_path / "data")
    ana = cluster.connect(credentials=add(cluster, "ana", "--write", "ana", "--attach", place))
    upwell.attach_files(place / "a.zarr", ana, "ana/early", workers=1)
    assert (ana["ana/early/v"][:] == 1).all()
    cluster.connect().evict("disk")

    below = {"data/home/ana/results": "results", "store": "results/a.zarr/v"}.get(replaced, "")
    shutil.rmtree(tmp_path / "data/home/ana" / below)
    (tmp_path / "data/home/ana" / below).symlink_to(tmp_path / "data/private" / below)
    with pytest.raises((upwell.PermissionDenied, upwell.DataLoss), match="--attach"):
        ana["ana/early/v"][:]
    with pytest.raises(upwell.PermissionDenied):
        upwell.attach_files(place / "a.zarr", ana, "ana/late", workers=1)


def test_what_was_renamed_out_of_reach_stays_so_in_snapshots_once_it_is_deleted(cluster):
    admin, guest = cluster.connect(), add(cluster, "guest", "--read", "public")
    admin.create_group("public/set", attrs={"note": "secret"})
    for name in ("public/draft", "public/set/v", "public/old"):
        admin.create_array(name, 4, "i4")[:] = 42
    cluster.run("snapshots", "--take", "nightly")
    held = cluster.connect(credentials=guest).open("public/draft", snapshot="nightly")
    admin.delete("public/old")

    def check():
        db = cluster.connect(credentials=guest)
        assert db.open("public/old", snapshot="nightly")[0] == 42
        for read in (
            lambda: held[:],
            lambda: db.open("public/draft", snapshot="nightly")[:],
            lambda: db.open("public/set/v", snapshot="nightly")[:],
        ):
            with pytest.raises((upwell.PermissionDenied, upwell.NotFound)):
                read()
        assert not db.open("public/set", snapshot="nightly").attrs

    admin.rename("public/draft", "private/draft")
    admin.rename("public/set", "private/set")
    check()
    admin.delete("private")
    check()
    admin.flush()
    cluster.down()
    cluster.up()
    check()
    assert admin.open("public/draft", snapshot="nightly")[0] == 42


def test_refusals_name_nothing_that_the_user_may_not_list(cluster):
    admin = cluster.connect()
    admin.create_array("shared/secret", 77, "u1", dims="x")
    admin.create_array("own/set/v", 4, "u1")
    rights = ("--read", "own", "--write", "own", "--write", "shared/mine")
    ana = cluster.connect(credentials=add(cluster, "ana", *rights))
    group, array = ana["own/set"], ana["own/set/v"]
    admin.rename("own/set", "secret")
    for refused in (
        lambda: array[:],
        lambda: array.__setitem__(0, 1),
        lambda: array.resize((5,)),
        lambda: array.snapshot(),
        lambda: array.attrs.__setitem__("a", 1),
        lambda: group.attrs.__setitem__("a", 1),
        lambda: group.create_array("w", 1, "u1"),
        lambda: group["v"],
        lambda: ana.create_array("shared/mine", 3, "u1", dims="x"),
    ):
        with pytest.raises((upwell.PermissionDenied, upwell.InvalidArgument)) as refusal:
            refused()
        assert "secret" not in str(refusal.value)
        assert "77" not in str(refusal.value)


def test_status_names_no_array_or_file_that_the_user_may_not_list(make_cluster, tmp_path):
    file = tmp_path / "files/secret-file.nc"
    file.parent.mkdir()
    xr.Dataset({"v": ("x", np.arange(1000.0))}).to_netcdf(file)
    cluster = make_cluster(sources=file.parent)
    guest = add(cluster, "guest", "--read", "public")
    upwell.attach_files(file, cluster.connect(), "secret-set")
    file.unlink()
    cluster.run("evict", "--tier", "disk")
    with pytest.raises(upwell.DataLoss):
        cluster.connect()["secret-set/v"][:]
    assert "secret-set" in cluster.run("status").stdout
    seen = cluster.run("status", "--json", "--credentials", guest).stdout
    assert "a chunk cannot be read" in seen
    assert "secret" not in seen


def test_no_file_that_a_cluster_or_a_backup_keeps_can_be_attached(make_cluster, tmp_path):
    """So a file of a new kind cannot go unnoticed by host/services/own_files.h."""
    xr.Dataset({"v": ("x", np.arange(1000.0))}).to_netcdf(tmp_path / "v.nc")
    other, cluster = make_cluster(sources=tmp_path), make_cluster(nodes=2, sources=tmp_path)
    other.connect().create_array("secret", 1000, "f8")[:] = np.arange(1000)
    upwell.attach_files(tmp_path / "v.nc", other.connect(), "secret-set")
    other.run("backup", tmp_path / "backup")
    other.down()
    ana = cluster.connect(credentials=add(cluster, "ana", "--write", "ana", "--attach", tmp_path))

    readable = set()
    for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
        with contextlib.suppress(PermissionError, FileNotFoundError):
            if not path.is_relative_to(cluster.dir) and RemotePath(ana._session, str(path)).read(
                0, 9
            ):
                readable.add(path)
    harmless = r"v\.nc|.*(ca|cert)\.pem|node-users|upwell\.toml|cluster\.json"
    rest = {path for path in readable if not re.fullmatch(harmless, path.name)}
    assert tmp_path / "v.nc" in readable
    assert not {path for path in rest if path.parent.name not in ("run", "ballast")}


def test_a_closed_cluster_revokes_a_user_and_archives_that(make_cluster):
    cluster = make_cluster(checkpoint_interval="1h")
    ana = cluster.connect(credentials=add(cluster, "ana"))
    cluster.run("close")
    cluster.run("user", "revoke", "ana", "--timeout=20s")
    with pytest.raises(upwell.PermissionDenied):
        ana.list()
    recover(cluster)
    assert "ana" not in cluster.run("user", "ls").stdout
