"""`upwell serve`: who may read through it, and that no failure passes for fill."""

import shutil
import ssl
import sys
import urllib.request
from dataclasses import replace

import numpy as np
import pytest
from harness import upwell
from served import COMMAND, needs, serving, tool

CELLS = np.arange(1, 4 * 6000 + 1, dtype="f4").reshape(4, 6000)


@pytest.fixture
def cluster(make_cluster, request):
    # A prefetch could bring a chunk back while `lose` is at work.
    loses = "fault" in request.fixturenames and request.getfixturevalue("fault") is lose
    cluster = make_cluster(nodes=2, tls="on", **({"prefetch": "off"} if loses else {}))
    for name in ("public/sst", "secret/sst"):
        array = cluster.connect().create_array(
            name, CELLS.shape, "f4", dims=("time", "x"), chunks=(1, 6000)
        )
        array[...] = CELLS
    cluster.run("user", "add", "ana", "--out", cluster.dir.parent / "ana", "--read", "public")
    return cluster


@pytest.fixture
def server(cluster):
    """It has the admin's credentials, and its caller Ana's."""
    with serving(cluster.address, cluster.dir.parent / "ana", "--timeout=3") as server:
        yield server


def test_each_caller_has_its_own_rights_until_it_is_revoked(cluster, server):
    cluster.connect()["public"].snapshot("kept")
    keys = ["/zarr/{}/zarr.json", "/zarr/{}/sst/c/0/0", "/dap/{}.das", "/dap/{}.dods?sst[0][0]"]
    keys += [f"/snapshots/kept{key}" for key in keys]
    admin = replace(server, token=(cluster.dir / "credentials/admin/token").read_text().strip())
    assert all(admin.get(key.format("secret"))[0] == 200 for key in keys[:4])
    for key in keys:
        assert server.get(key.format("public"))[0] == 200
        assert server.get(key.format("secret"))[0] == 403
        for token in ("", " ", "x" * 64, "é"):
            assert replace(server, token=token).get(key.format("public"))[0] == 401
    with server.netcdf("/dap/public") as file:
        assert (file["sst"][0] == CELLS[0]).all()
        cluster.run("user", "revoke", "ana")
        with pytest.raises(RuntimeError):
            file["sst"][1]
    for key in keys:
        assert server.get(key.format("public"))[0] in (401, 403)


def test_a_token_shows_no_hidden_name(cluster, server):
    cluster.connect().create_array("public/.draft", 3, "f4")
    for path in ("/zarr/public/.draft/zarr.json", "/dap/public/.draft.dds"):
        assert server.get(path)[0] == 404
    for path in (
        "/index/public",
        "/zarr/public/zarr.json",
        "/zarr/public/.zmetadata",
        "/dap/public.dds",
    ):
        status, body = server.get(path)
        assert (status, b"sst" in body, b"draft" in body) == (200, True, False)


def test_an_open_view_of_a_snapshot_ends_while_its_group_is_out_of_reach(cluster, server):
    admin = cluster.connect()
    admin.create_group("public/ens").set_members("m*")
    for member in ("m0", "m1"):
        admin.create_array(f"public/ens/{member}/v", (1, 2), "f4", dims=("time", "x")).publish(0)
    admin["public"].snapshot("kept")
    path = "/snapshots/kept/cube/zarr/public/ens/v/zarr.json"
    assert server.get(path)[0] == 200
    admin.rename("public/ens", "secret/ens")
    assert server.get(path)[0] == 403
    admin.rename("secret/ens", "public/ens")
    assert server.get(path)[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all callers share one set of marks")
def test_one_users_early_read_ends_no_address_of_another(cluster, server):
    array = cluster.connect().create_array("public/v", (2, 4), "f4", chunks=(1, 4))
    array[0] = 1
    admin = replace(server, token=(cluster.dir / "credentials/admin/token").read_text().strip())
    if server.get("/zarr/public/v/c/1/0")[0] != 200:
        pytest.fail("the step that is still to come was not served")
    array[1] = 2
    assert admin.get("/zarr/public/v/c/0/0")[0] == 200


def test_an_address_gives_one_version_across_a_recovery(cluster):
    key, reader = "/zarr/public/sst/c/0/0", cluster.dir / "credentials/reader"
    cluster.run("close")
    with serving(cluster.address, reader) as server:
        assert server.get(key)[0] == 200
    cluster.down()
    upwell("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()
    cluster.connect()["public/sst"][0] = 0
    with serving(cluster.address, reader) as server:
        status, text = server.get(key)
        address = server.current("/zarr/public/sst")
        assert status == 410
        assert f"open {address} instead" in text.decode()
        status, cells = server.get(f"{address}/c/0/0")
        assert status == 200 and set(cells) == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lost log may have had that name")
def test_a_name_made_after_a_recovery_has_its_plain_address(cluster):
    cluster.run("close")
    cluster.down()
    upwell("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()
    cluster.connect().create_array("new", 1, "i4")
    with serving(cluster.address, cluster.dir / "credentials/reader") as server:
        assert server.get("/zarr/new/zarr.json")[0] == 200


def test_no_address_outlasts_a_restore_though_the_versions_recur(cluster, tmp_path):
    keys = {"/zarr/public": "/sst/c/0/0", "/dap/public": ".dods?sst[0][0:1]"}
    keys |= {f"/snapshots/kept{path}": key for path, key in keys.items()}
    cluster.run("backup", tmp_path / "backup")
    given = []
    with serving(cluster.address, cluster.dir / "credentials/reader") as server:
        for life in range(3):
            if life:
                cluster.down()
                shutil.rmtree(cluster.dir / "archive")
                source = ["--from", tmp_path / "backup"]
                upwell("recover", "--dir", cluster.dir, "--discard-etcd", *source)
                cluster.up()
                assert server.get("/")[0] in (200, 503)  # It may have to connect again.
            cell = bytes([0x40 + life] * 4)  # The same in either order of bytes.
            cluster.connect()["public/sst"][0] = np.frombuffer(cell, "f4")[0]
            cluster.connect()["public"].snapshot("kept")
            assert [server.get(key)[0] for key in given] == [410] * len(given)
            for path, key in keys.items():
                given.append(server.current(path) + key)
                status, body = server.get(given[-1])
                assert (status, body[-8:]) == (200, cell * 2)


def drop(cluster):
    cluster.connect()["public/sst"].drop(time=slice(0, 1))


def lose(cluster):
    cluster.run("flush")
    cluster.run("evict", "--tier", "disk")
    shutil.rmtree(cluster.dir / "archive/shards")


def cut_off(cluster):
    cluster.kill("node-1", "node-2")


@pytest.mark.parametrize("fault", [drop, lose, cut_off])
def test_a_failed_chunk_is_an_error_in_every_client(cluster, server, fault):
    path = "/zarr/public/sst"
    arrays = [server.zarr(path, version) for version in (2, 3)]
    stores = [server.tensorstore(path, version) for version in (2, 3)]
    with server.netcdf("/dap/public") as file:
        fault(cluster)
        with pytest.raises(RuntimeError):
            file["sst"][0]
    for array in arrays:
        with pytest.raises(Exception, match=r"410|50[03]"):
            array[0]
    for store in stores:
        with pytest.raises(ValueError):
            store[0].read().result()


@needs("gdal_translate")
@pytest.mark.parametrize("fault", [drop, lose])
@pytest.mark.parametrize("path", ["/gdal/public/sst.json", "/zarr/public/sst"])
def test_a_failed_chunk_is_an_error_in_gdal(cluster, server, fault, tmp_path, path):
    assert server.gdal(path, tmp_path / "raw").returncode == 0
    assert (tmp_path / "raw").read_bytes() == CELLS.tobytes()
    fault(cluster)
    for settings in ({}, {"GDAL_HTTP_USERAGENT": "QGIS/3"}):
        failed = server.gdal(path, tmp_path / "raw", **settings)
        assert failed.returncode != 0
        code = f"HTTP response code: {410 if fault is drop else 500}"
        assert ("public/sst/0.0" if path.startswith("/zarr") else code) in failed.stderr


def test_an_address_stays_ended_after_a_restart(cluster, server):
    def restart():
        cluster.run("flush")
        cluster.down()
        cluster.up()

    assert server.get("/zarr/public/sst/c/0/0")[0] == 200
    restart()
    cluster.connect()["public/sst"][0] = 0
    address = server.current("/zarr/public/sst")
    restart()
    assert server.get("/zarr/public/sst/c/1/0")[0] == 410
    assert server.get(f"{address}/c/1/0") == (200, CELLS[1].tobytes())


def test_it_speaks_tls_with_a_certificate(cluster):
    files = cluster.dir / "credentials/etcd"  # Its certificate is for loopback.
    flags = ["--tls-cert", files / "cert.pem", "--tls-key", files / "key.pem"]
    with serving(cluster.address, cluster.dir.parent / "ana", *flags) as server:
        assert server.url.startswith("https://127.0.0.1:")
        request = urllib.request.Request(
            f"{server.url}/zarr/public/sst/c/1/0", None, server.headers
        )
        trust = ssl.create_default_context(cafile=files / "ca.pem")
        with urllib.request.urlopen(request, context=trust) as reply:
            assert reply.read() == CELLS[1].tobytes()


def test_it_says_why_it_cannot_start(tmp_path):
    for flags, message in [
        (["--listen=0.0.0.0:0"], "--tls-cert"),
        (["--listen=[::]:0"], "--tls-cert"),
        (["--tls-cert", tmp_path / "none.pem"], "none.pem"),
        (["--listen=nonsense"], "--listen"),
    ]:
        done = tool(*COMMAND, *flags, check=False, UPWELL_CLUSTER="")
        assert done.returncode != 0 and message in done.stderr
    without = "import sys, upwell._command as c; sys.modules['aiohttp'] = None; c.main()"
    assert "upwell[serve]" in tool(sys.executable, "-c", without, "serve", check=False).stderr
