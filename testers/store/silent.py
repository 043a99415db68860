"""Own nodes with few files, and connections to them that never say hello."""
from lib import *
import upwell, socket, resource, ssl
def story(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    spawn = site.spawn
    site.spawn = lambda name, words, **o: spawn(name, (["prlimit", "--nofile=512:512"] if name.startswith("node") else []) + words, **o)
    site.found(3); a = site.connect().create_array("a", (64,), "i4", chunks=(1,)); a[:] = 1; bad = False
    ctx = ssl.create_default_context(cafile=str(site.credentials / "ca.pem")); ctx.check_hostname = False
    for kind in "silent", "one byte", "tls":
        socks = []
        for m in site.machines:
            for _ in range(600):
                try:
                    s = socket.create_connection((f"127.0.0.{m}", site.port), 2); socks.append(s)
                    if kind == "one byte": s.send(b"\x16")
                    if kind == "tls": socks.append(ctx.wrap_socket(s))
                except OSError: pass
        time.sleep(1.5); t = time.monotonic()
        code = "import upwell; a = upwell.connect(timeout=12)['a']; a[:] = 2; print(a[:].sum())"
        r = subprocess.run([sys.executable, "-c", code], env=site.env(), capture_output=True, text=True)
        say(kind, len(socks), f"{time.monotonic() - t:.1f} s", r.stdout.strip(), r.stderr[-250:]); bad |= r.returncode != 0
        for s in socks: s.close()
        time.sleep(1)
    say(site.status()["summary"]); return bad
main(story)
