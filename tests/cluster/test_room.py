"""`usage`, quotas and their metrics, as users of a real cluster meet them."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
from harness import wait_until
from test_page import get, ports_of, token_of
from test_standby import second, take_over  # noqa: F401

import upwell

CELLS = np.random.default_rng(0).integers(0, 255, (4, 250_000), "uint8")  # 1 MB


def store(place, name):
    array = place.create_array(name, CELLS.shape, "uint8", dims=("time", "x"), codec="none")
    array[:] = CELLS
    return array


def as_user(cluster, name, *rights):
    cluster.run("user", "add", name, "--out", cluster.dir.parent / name, *rights)
    return cluster.connect(credentials=cluster.dir.parent / name)


def test_usage_and_the_metrics_show_who_holds_a_deleted_forecast(make_cluster):
    cluster = make_cluster()
    admin = cluster.connect()
    ana = as_user(cluster, "ana", "--read", "forecast", "--write", "research")
    store(admin, "forecast/old")
    store(admin, 'odd"}\\')
    ana["forecast"].snapshot("research/kept")
    store(admin, "forecast/new")
    admin.delete("forecast/old")
    admin["forecast"].set_quota("20TB")
    assert admin.usage("forecast").stored_bytes >= 2 * CELLS.nbytes
    admin.flush()

    room = admin.usage("forecast")
    assert room == admin["forecast"].usage() and room.quota_bytes == 20 * 10**12
    assert room.live_bytes == room.charged_bytes == pytest.approx(CELLS.nbytes, rel=0.01)
    assert room.snapshots == {"ana": room.live_bytes} and room.stored_bytes == 2 * room.live_bytes
    assert room.parts["forecast/old"].snapshot_bytes == room.snapshot_bytes
    assert list(ana.usage().parts) == ["forecast"]

    told = json.loads(cluster.run("usage", "--json").stdout)
    assert [part["name"] for part in told["parts"]] == ["forecast", 'odd"}\\']
    assert told["stored_bytes"] == 3 * room.live_bytes and told["snapshots"] == room.snapshots
    assert "ana 97" in cluster.run("usage", "forecast").stdout
    listed = json.loads(cluster.run("ls", "forecast", "--json").stdout)["arrays"]
    assert [array["stored_bytes"] for array in listed] == [room.live_bytes]

    metrics = "".join(get(port, "/metrics", token_of(cluster))[1] for port in ports_of(cluster))
    for line in (
        f'upwell_usage_stored_bytes{{name="forecast"}} {room.stored_bytes}',
        f'upwell_usage_snapshot_bytes{{name="forecast",user="ana"}} {room.live_bytes}',
        f'upwell_usage_quota_bytes{{name="forecast"}} {room.quota_bytes}',
        f'upwell_usage_live_bytes{{name="odd\\"}}\\\\"}} {room.live_bytes}',
    ):
        assert metrics.count(f"\n{line}\n") == 1


def test_every_way_of_writing_meets_the_quota_and_changes_nothing(make_cluster):
    cluster = make_cluster()
    admin = cluster.connect()
    ana = as_user(cluster, "ana", "--write", "research")
    assert "yet" in cluster.run("quota", "research", "1.1MB").stderr
    array = store(ana, "research/a")
    with pytest.raises(upwell.PermissionDenied):
        ana["research"].set_quota(None)
    writer = ["--credentials", cluster.dir / "credentials/writer"]
    assert cluster.run("quota", "research", "none", *writer, check=False).returncode != 0
    for size, error in (("plenty", upwell.InvalidArgument), (-1, ValueError), (1.5, TypeError)):
        with pytest.raises(error):
            admin["research"].set_quota(size)

    def in_a_transaction():
        with ana.transaction() as transaction:
            transaction.write(array, 0, 1)

    def by_ticket():
        with ana.prepare() as part:
            part.write(array, 0, 1)
        ana.commit([part.ticket])

    def by_ranks():
        key = ana.new_key()

        def write_as(rank):
            with (
                pytest.raises(upwell.QuotaExceeded) as raised,
                ana.collective(key=key, rank=rank, ranks=2) as collective,
                collective.part() as transaction,
            ):
                transaction.write(array, rank, 1)
            return raised.value

        with ThreadPoolExecutor() as pool:
            raise list(pool.map(write_as, range(2)))[-1]

    dataset = xr.Dataset({"v": (("time", "x"), CELLS)})
    for write in (
        lambda: array.__setitem__(0, 1),
        lambda: array.__setitem__(slice(None), 1),
        lambda: array.append(CELLS),
        in_a_transaction,
        by_ticket,
        by_ranks,
        lambda: upwell.to_upwell(dataset, admin.url("research/new")),
    ):
        with pytest.raises(upwell.QuotaExceeded, match=r"'research' holds .* quota of 1\.1 MB"):
            write()
    assert ana["research"].list() == ["a"] and admin.history("research") == []
    np.testing.assert_array_equal(array[:], CELLS)

    ana.delete("research/a")
    ana.purge("research")
    array = store(ana, "research/b")
    cluster.run("quota", "research", "none")
    array.append(CELLS)
    assert admin.usage("research").quota_bytes is None
    logs = "".join(path.read_text() for path in (cluster.dir / "logs").glob("*.log"))
    assert 'set the quota of "research" to 1100000 bytes' in logs


def test_room_and_quotas_last_through_a_growth_and_a_take_over(make_cluster, second, tmp_path):  # noqa: F811
    first = make_cluster(shards=24)
    db = first.connect()
    array = db.create_array(
        "research/a", (0, 250_000), "uint8", dims=("time", "x"), chunks=(1, 5000), codec="none"
    )
    db["research"].set_quota("3.5MB")
    array.append(CELLS)
    first.run("standby", tmp_path / "standby")
    for _ in range(2):
        first.add_node()
    wait_until(lambda: (now := first.status())["shards"] == 48 and not now["shards_moving"])
    for row in (*CELLS, *CELLS):
        array.append(row[None])
    first.run("standby", "--wait")
    assert (tmp_path / "standby/shards/47").exists()
    room = db.usage("research")
    assert room.live_bytes == room.stored_bytes == pytest.approx(3 * CELLS.nbytes, rel=0.01)
    listed = json.loads(first.run("ls", "research", "--json").stdout)["arrays"]
    assert [one["stored_bytes"] for one in listed] == [room.live_bytes]

    first.down()
    take_over(second, tmp_path / "standby")
    db = second.connect()
    assert db.usage("research") == room
    with pytest.raises(upwell.QuotaExceeded):
        db["research/a"].append(CELLS)
    db["research/a"].append(CELLS[:1])
