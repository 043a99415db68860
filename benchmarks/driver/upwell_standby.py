"""Upwell with a standby in S3, 80 ms away."""

import contextlib
import threading

from support import command
from support.command import Json
from support.distance import distance
from support.s3_server import running_s3

from driver.upwell_store import UpwellOverTls

LATENCY_S = 0.08
SAMPLE_PERIOD_S = 2
# Not members, since each client process gets a pickled copy of the store.
SERVERS = contextlib.ExitStack()
ENDED = threading.Event()
LAGS_NS = [0]


class UpwellWithStandby(UpwellOverTls):
    """The standby has the preloaded steps when the run begins. Its lag is sampled from the end of
    the warm-up."""

    def prepare(self) -> None:
        self.place = SERVERS.enter_context(running_s3(self.run / "s3"))
        SERVERS.enter_context(distance(LATENCY_S))
        super().prepare()

    def move_to_start_tier(self) -> None:
        command.upwell("standby", self.place, "--wait", "--cluster", self.address)
        super().move_to_start_tier()

    def end_warm_up(self) -> None:
        threading.Thread(target=self.sample_lag, daemon=True).start()

    def sample_lag(self) -> None:
        while not ENDED.wait(SAMPLE_PERIOD_S):
            LAGS_NS.append(super().stats()["standby_lag_ns_now"])

    def stats(self) -> Json:
        return super().stats() | {"standby_longest_lag_ns": max(LAGS_NS)}

    def close(self) -> None:
        ENDED.set()
        super().close()
        SERVERS.close()
