"""Cases of a data loader."""

import itertools
from collections.abc import Callable
from typing import Any

import numpy as np
import zarrs  # noqa: F401

from scorecard.interfaces.cases import ALL, Job, Place, case, same
from scorecard.interfaces.data import SAMPLE_CHUNKS, SAMPLES, cells, dataset
from scorecard.interfaces.processes import in_child, together
from scorecard.interfaces.stores import load, path_of, save_everywhere, tensor


def samples() -> None:
    in_child(lambda: save_everywhere("samples", dataset(8, SAMPLES, 4), SAMPLE_CHUNKS))


@case("loader", samples, ALL, np.s_[:], True)
@case("loader-plain", samples, ALL, np.s_[:], False)
@case("loader-patches", samples, ALL, np.s_[100:164], True)
def loader(store: str, patch: slice, told: bool) -> Job:
    """Four workers read all steps of 8 variables, shuffled, for three epochs, or cold for one. If
    `told`, Upwell and TensorStore know the order. Otherwise each sample is a plain `isel`."""
    random = np.random.default_rng([Place.seed, 2])
    order = np.concatenate([random.permutation(SAMPLES[0]) for _ in range(1 if Place.cold else 3)])
    names = [f"v{v}" for v in range(8)]

    def prepare(rank: int) -> Callable[[], list[Any]]:
        data, own = load(store, "samples"), order[rank::4].tolist()
        picks = [{"time": t, "lat": patch, "lon": patch} for t in own]

        def ahead() -> Any:
            arrays, queue = [tensor(str(path_of(store, "samples") / name)) for name in names], []
            for t in [*own, None, None]:
                queue += [] if t is None else [[a[t, patch, patch].read() for a in arrays]]
                if len(queue) > 2 or t is None:
                    yield dict(zip(names, [f.result() for f in queue.pop(0)], strict=True))

        def work() -> list[Any]:
            if told and store == "tensorstore":
                stream = ahead()
            elif told and store == "upwell":
                stream = data.upwell.stream(picks)
            else:
                stream = (data.isel(pick).load() for pick in picks)
            return [[np.asarray(one[name])[::31, ::31].copy() for name in names] for one in stream]

        return work

    def check(got: list[Any]) -> None:
        for rank, v in itertools.product(range(4), range(8)):
            wanted = cells(order[rank::4], v, *SAMPLES[1:])[:, patch, patch][:, ::31, ::31]
            same([one[v] for one in got[rank]], wanted)

    return Job(together(4, prepare), check)
