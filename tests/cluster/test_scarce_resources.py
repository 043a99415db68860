"""Clients and nodes go on where the system grants few threads or files."""

import os
import resource
import socket
import subprocess
import sys

import numpy as np

NO_MORE_THREADS = """
import ctypes, sys, numpy as np, upwell
array = upwell.connect(sys.argv[1])["a"]
array.snapshot()  # Starts an I/O thread.
libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
libc.pthread_attr_init(attributes)
libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60))
assert libc.pthread_setattr_default_np(attributes) == 0
array[:] = np.random.default_rng(0).random(array.shape, "f4")
"""


def test_a_client_that_can_start_no_more_threads_still_writes(cluster):
    array = cluster.connect().create_array("a", (8, 512, 1024), "f4", chunks=(1, 512, 1024))
    subprocess.run([sys.executable, "-c", NO_MORE_THREADS, cluster.address], check=True)
    np.testing.assert_array_equal(array[:], np.random.default_rng(0).random(array.shape, "f4"))


def test_connections_leave_a_node_files_for_its_own_work(cluster):
    array = (db := cluster.connect()).create_array("a", (8, 1 << 18), "f4")
    array[0] = 0
    pid, limit = cluster.pid("node-1"), 256
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    host, _, port = cluster.address.split(",")[0].rpartition(":")
    crowd = [socket.create_connection((host, port), timeout=20) for _ in range(limit)]
    assert crowd[-1].recv(1) == b""
    assert len(os.listdir(f"/proc/{pid}/fd")) < limit - 32
    array[:] = cells = np.random.default_rng(0).random(array.shape, "f4")
    for connection in crowd:
        connection.close()
    db.flush()
    np.testing.assert_array_equal(array[:], cells)
    assert "Too many open files" not in cluster.log("node-1")
