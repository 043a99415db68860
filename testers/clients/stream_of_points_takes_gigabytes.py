"""`stream` of scattered points takes gigabytes for a few megabytes of cells, and is many times slower than a loop.

512 steps are read at 8,000 stations, 16 MB in all, with `read_ahead="16MiB"`. With `control`, a plain loop reads them.

Promises: R7 (a process holds at most `read_ahead` for reading early), R6, R15 (lists of points move only their own cells).
Cause: `stream` in python/upwell/_streams.py declares 512 keys ahead whatever they hold. Each point is a box, kept in the
plan, twice in the native stream and twice in the announcement. Nothing counts those against `read_ahead`.
"""
from lib import *
import resource

def shows_bug(cluster, folder, control):
    import psutil, upwell
    made = cluster.create_array("u", (512, 3000, 3000), "f4", dims=("time", "y", "x"), chunks=(1, 750, 750))
    made[:2] = 1
    array = upwell.connect(cluster.address, read_ahead="16MiB")["u"]
    y, x = np.random.default_rng(0).integers(0, 3000, (2, 8000))
    keys = [(step, y, x) for step in range(512)]
    peak = lambda: resource.getrusage(0).ru_maxrss >> 10
    before, began, cpu = peak(), time.time(), time.process_time()
    blocks = map(array.__getitem__, keys) if control else array.stream(keys)
    assert sum(np.nansum(block) for block in blocks) == 16000
    print(f"{time.time() - began:.1f} s, {time.process_time() - cpu:.1f} s of processor, and {peak() - before} MiB more in the client")
    for address in cluster.address.split(","):
        print("a node's peak:", [l.split()[1] for l in open(f"/proc/{node_pid(folder, address)}/status") if "VmHWM" in l], "kB")
    return peak() - before > 400

if __name__ == "__main__":
    run(shows_bug)
