"""An array that was renamed out of a user's reach can be read by that user again once it is
deleted.

`public/draft` is in a named snapshot. It is withdrawn by a rename to `private/draft`, and the
guest is refused, in the snapshot too. Then `private/draft` is replaced or deleted, and the
guest reads all the withdrawn cells from the snapshot. docs/security.md, "Users": a rename
changes who may read an array, in its snapshots too. The control does not delete it.
"""

import lib

import upwell


def check():
    with lib.site() as site:
        admin = site.connect()
        credentials = site.add_user("guest", "--read", "public")
        admin.create_array("public/draft", 4, "int32")[:] = 42
        assert site.run("snapshots", "--take", "nightly").returncode == 0

        def read():
            try:
                return site.connect(credentials=credentials).open(
                    "public/draft", snapshot="nightly"
                )[:]
            except (upwell.PermissionDenied, upwell.NotFound):
                return None

        admin.rename("public/draft", "private/draft")
        assert read() is None
        if not lib.CONTROL:
            admin.delete("private/draft")
        if (cells := read()) is not None:
            return f"the guest read the withdrawn cells {cells}"
    return None


lib.main(check)
