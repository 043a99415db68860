"""A handle's pickle, as dask sends to a worker, acts on a cluster that was restored to an earlier time.

After `recover --from`, the handle and its forked child are refused. The same handle, unpickled in another process, reads
[[1, 1]], though it had written and flushed [[5, 5], [6, 6]]. So new or restarted workers of an old job go on unawares.

It breaks W24 with W21: an old handle cannot act on a cluster that was restored to an earlier time.
Cause: `Endpoint` in python/upwell/_session.py carries no id, life or era of the cluster, so `_resume` connects as a new
client. Array ids are the same in the restored cluster.
The control uses only the handle itself.
"""
from lib import *
import pickle, upwell
def story(site):
    a = site.up(timeout=5).create_array("a", (0, 2), "i4"); a.append([1, 1]); site.run("backup", site.top / "bk")
    a[0] = 5; a.append([6, 6]); site.run("flush"); kept = pickle.dumps(a)
    site.command("down", "--dir", site.home)
    shutil.rmtree(site.home / "archive"); (site.home / "archive").mkdir(mode=0o700)
    site.command("recover", "--dir", site.home, "--discard-etcd", "--from", site.top / "bk"); site.command("up", "--dir", site.home)
    def attempt(what, handle):
        try: say(what, "reads", handle()[:].tolist()); return True
        except upwell.Error as e: say(what, repr(e)); return False
    bad = [attempt("the handle", lambda: a)]
    if not CONTROL:
        if (pid := os.fork()) == 0: os._exit(attempt("its forked child", lambda: a))
        bad.append(os.waitpid(pid, 0)[1])
        code = "import pickle, sys; print(pickle.load(sys.stdin.buffer)[:].tolist())"
        done = subprocess.run([sys.executable, "-c", code], input=kept, capture_output=True)
        say("its pickle in a worker:", done.stdout or done.stderr[-200:]); bad.append(done.returncode == 0)
    return any(bad)
main(story)
