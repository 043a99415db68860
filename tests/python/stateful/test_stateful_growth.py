"""The sequences of `stateful`, on a cluster whose shards in use change between their operations."""

import contextlib
import json
import subprocess
from random import Random

import upwell
from stateful import operations
from stateful.c_client import CClient
from stateful.world import World
from upwell._local import NATIVE_COMMAND


def run(*words):
    words = [NATIVE_COMMAND, *map(str, words)]
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def test_cells_keep_their_labels_and_all_is_undone_as_the_cluster_grows_and_shrinks(tmp_path):
    directory = tmp_path / "cluster"
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(upwell.local_cluster(nodes=2, shards=2, directory=directory))
        c_client = CClient(cluster.address)
        stack.callback(c_client.close)
        worlds = {theme: World(cluster, c_client, tmp_path) for theme in operations.THEMES}
        random = Random(0)

        def play():
            for theme, world in worlds.items():
                weights = operations.weights([theme])
                for name in random.choices(list(weights), list(weights.values()), k=8):
                    operations.perform(world, name, Random(random.random()))

        play()
        for _ in range(4):
            run("add-node", "--dir", directory)
        play()
        assert json.loads(run("status", "--json", "--cluster", cluster.address))["shards"] == 8
        run("drain", 3, 4, 5, 6, "--cluster", cluster.address)
        play()
        for world in worlds.values():
            world.undoer.undo_everything()
    logs = "".join(path.read_text() for path in (directory / "logs").glob("node-*"))
    for shards in (8, 2):
        assert f"will lie on {shards} shards from their next steps" in logs
