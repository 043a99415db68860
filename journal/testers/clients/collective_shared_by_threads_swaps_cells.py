"""Two threads hand parts to one `cluster.collective()`, and one's cells land in the other's array.

The first thread's part and `wait` succeed, yet its array holds the second's cells. Breaks W21
(handles are thread-safe) and T2 (a part copies its cells). Cause: _collective.py, `part`, gives
the same spare buffers, and the same number, to every part that is open. `control` takes turns.
"""

import threading

import numpy as np
from lib import CONTROL, cluster, main


def shows_bug():
    with cluster() as (c, _):
        sst, salt = (c.create_array(name, (2, 3), "f8") for name in ("sst", "salt"))
        steps, copied, saved = c.collective(), threading.Event(), threading.Event()
        with steps.part() as part:
            part.write(sst, 0, np.full(3, 284.0))
        steps.wait()

        def save_salt():
            try:
                if CONTROL:
                    saved.wait(20)
                with steps.part() as part:
                    part.write(salt, 1, np.full(3, 35.0))
                    copied.set()
                    saved.wait(20)
                steps.wait()
            except Exception as error:
                print("the second thread was refused:", error)

        other = threading.Thread(target=save_salt)
        with steps.part() as part:
            part.write(sst, 1, np.full(3, 285.0))
            other.start()
            copied.wait(2)
        steps.wait()
        saved.set()
        other.join()
        print("sst", sst[1], "salt", salt[1])
        return (sst[1] != 285).any()


main(shows_bug)
