"""One node's crash shuts new callers out of `upwell serve`, if that node was the one named.

`upwell serve --cluster HOST:PORT` serves a reader. That node is killed. The reader is still served, but a caller
with another token gets 503, and so does the public, for as long as the node is away. With `control`, another node is killed.

Promises: K1 (no call fails when any one machine fails), W14, W16 (any one node is enough). A forked child does go on.
Cause: `session_for` in _serving/callers.py and public.py connect anew for each token, to the address as it was typed,
and not to the nodes that the process has learned of.
"""
from lib import *
import urllib.error, urllib.request

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    upwell.to_upwell(xr.Dataset({"u": (("time", "y"), np.ones((2, 4)))}), cluster.url("d"))
    first, second, _ = cluster.address.split(",")
    handle = upwell.connect(first)["d/u"]
    words = ["upwell", "serve", "--cluster", first, "--listen", "127.0.0.1:0", "--workers", "1", "--public", "d"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as server:
        url = server.stdout.readline().strip() + "/zarr/d/zarr.json"
        def status(role):
            token = role and (folder.parent / f"cluster/credentials/{role}/token").read_text().strip()
            try:
                return urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if role else {}), timeout=60).status
            except urllib.error.HTTPError as error:
                return error.code
        try:
            assert status("reader") == 200
            handle[0]
            os.kill(node_pid(folder, second if control else first), signal.SIGKILL)
            time.sleep(5)
            print(seen := [(role or "public", status(role)) for role in ("reader", "writer", None, "reader")])
        finally:
            server.terminate()
    handle[0]
    if not (child := os.fork()):
        try:
            handle[0]
            os._exit(0)
        except upwell.Error as error:
            print("a forked child:", repr(error)[:150], flush=True)
            os._exit(1)
    return os.waitpid(child, 0)[1] or any(code != 200 for _, code in seen)

if __name__ == "__main__":
    own_network()
    run(shows_bug)
