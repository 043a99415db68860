// The slow store of immutable objects that all nodes share.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/task.h"
#include "upwell/result.h"

namespace upwell {

struct ObjectEntry {
  std::string name;
  std::int64_t size_bytes = 0;
};

// `HoldsBeside` may briefly store a probe, named for the object with this and more after it. Anyone
// may remove one that is left over.
inline constexpr std::string_view kProbeMark = ".probe-";

// Names are made by Upwell, from [a-z0-9./-], and one name is never given two contents. Calls may
// overlap, may take any time, and may still happen when cancelled. Failures are kNotFound,
// kNoSpace, kIoError or kUnavailable.
class Archive {
 public:
  struct Pinned {
    std::shared_ptr<Archive> archive;
    std::uint64_t place = 0;  // Differs for a copy. Zero if this kind of archive cannot be pinned.
  };

  virtual ~Archive() = default;

  // The archive that the path shows now, which a later change of mount does not redirect. Keep it
  // briefly, since it holds the mount, and no longer than this object.
  virtual Task<Result<Pinned>> Pin() {
    co_return Pinned{std::shared_ptr<Archive>(std::shared_ptr<void>(), this)};
  }

  // The object is the parts joined. It appears whole or not at all, and is durable on return.
  virtual Task<Status> Put(std::string name, std::vector<Bytes> parts) = 0;
  // Gives fewer bytes only where the object ends.
  virtual Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) = 0;
  // The objects directly in `folder`, which ends in "/", under their whole names, sorted.
  virtual Task<Result<std::vector<ObjectEntry>>> List(std::string folder) = 0;
  // Succeeds if the object is missing.
  virtual Task<Status> Remove(std::string name) = 0;

  // Whether one and the same place holds both objects. Fails if the place that it
  // sees lacks `anchor`, which must be empty. An archive that cannot be pinned must override this,
  // since each of its requests may reach another place.
  virtual Task<Result<bool>> HoldsBeside(std::string anchor, std::string name) {
    UPWELL_CO_TRY(co_await Get(std::move(anchor), 0, 1));
    const Result<Bytes> start = co_await Get(std::move(name), 0, 1);
    if (start.ok() || start.code() == Code::kNotFound) co_return start.ok();
    co_return start.status();
  }
};

}  // namespace upwell
