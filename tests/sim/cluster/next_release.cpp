// Takes the place of src/base/release.cpp, so that a program acts as the release after this one.
// The simulator's nodes start as this release all the same, until a test upgrades them.
#include "base/ids.h"
#include "base/release.h"

namespace upwell {

Release ThisRelease() {
  Release next{.level = Level{Raw(kNewestLevel) + 1}};
  ++next.wire.newest;
  return next;
}

}  // namespace upwell
