"""Deleting a group of 25,000 arrays takes each node one turn of over 100 ms.

The control deletes 25 of them.
"""

from concurrent.futures import ThreadPoolExecutor

import lib


def shows_bug():
    with lib.cluster(nodes=3) as cluster:
        store = cluster.connect()

        def create(number):
            store.create_array(f"runs/{number // 25}/v{number % 25}", (4, 16), "float32")

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(create, range(25_000)))
        store.delete("runs/0" if lib.CONTROL else "runs")
        turns_ms = [own["longest_turn_ns_now"] / 1e6 for own in cluster.status()["nodes"]]
        print("the longest turns, in ms:", turns_ms)
        return max(turns_ms) > 100


lib.main(shows_bug)
