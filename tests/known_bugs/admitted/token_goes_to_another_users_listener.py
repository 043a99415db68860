"""On a cluster from `upwell up` (loopback, no TLS), one node stops and another Unix user listens
on its port. A client that names its credentials, by option or by UPWELL_CREDENTIALS, sends that
user the admin's token, if the stopped node is among its addresses. docs/security.md admits it.
Needs root, to run the listener as the user 65534. Exits 1 if the listener receives the token.
With `control` the clients find their credentials through `up`'s link.
"""

import os
import pathlib
import sys
import time

from lib import CONTROL, Local, attempt, main, run, spawn, until

import upwell

LISTENER = """
import socket, sys, os
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
listener.settimeout(60)
os.write(1, b"ready")
while True:
    with listener.accept()[0] as link:
        link.settimeout(0.3)
        try: os.write(1, link.recv(4096))
        except OSError: pass
"""


def story(folder):
    cluster = Local(folder).up()
    admin = cluster.dir / "credentials/admin"
    token = (admin / "token").read_bytes().strip()
    node_token = (cluster.dir / "credentials/node/token").read_bytes().strip()
    nodes = cluster.status()["nodes"]
    stopped = next(node for node in nodes if not node["committer"])
    running = next(node for node in nodes if node["committer"])["address"]
    cluster.kill(pathlib.Path(stopped["dir"]).name)
    heard = folder / "heard"
    with heard.open("wb") as out:
        code = "import os, socket, encodings.idna; os.setgid(65534); os.setuid(65534)\n" + LISTENER
        spawn(sys.executable, "-c", code, stopped["address"].split(":")[1], stdout=out)
    assert until(lambda: heard.read_bytes(), 10)
    flag = [] if CONTROL else ["--credentials", admin]
    named = os.environ | ({} if CONTROL else {"UPWELL_CREDENTIALS": str(admin)})
    first = f"{stopped['address']},{running}"
    clients = {
        "status, running node's address": lambda: run(
            "status", "--cluster", running, *flag, check=False
        ),
        "ls, with the variable": lambda: [
            run("ls", "--cluster", first, env=named, check=False) for _ in range(8)
        ],
        "Python": lambda: [
            upwell.connect(first, credentials=None if CONTROL else admin).list() for _ in range(8)
        ],
    }
    leaked = False
    for name, client in clients.items():
        before = heard.read_bytes().count(token)
        attempt(client), time.sleep(1)
        print(name, "-> sent the admin's token:", sent := heard.read_bytes().count(token) > before)
        leaked |= sent
    print("the nodes sent theirs:", node_token in heard.read_bytes())
    return leaked or node_token in heard.read_bytes()


main(story)
