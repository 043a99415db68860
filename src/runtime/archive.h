// The slow store of immutable objects that all nodes share.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "base/time.h"
#include "upwell/result.h"

namespace upwell {

struct ObjectEntry {
  std::string name;
  std::int64_t size_bytes = 0;
  int page = 0;  // Which of the listing's requests gave it.
};

// A node may briefly store a probe, whose name has this in it. Anyone may remove one.
inline constexpr std::string_view kProbeMark = "probe-";

// Names are made by Upwell, from [a-z0-9./-], and one name is never given two contents, unless
// either will do. Calls may overlap, may take any time, and may still happen when cancelled.
// Failures are kNotFound, kNoSpace, kIoError or kUnavailable.
class Archive {
 public:
  struct Pinned {
    std::shared_ptr<Archive> archive;
    std::uint64_t place = 0;  // Differs for a copy. Zero if this kind of archive cannot be pinned.
    bool billed = false;      // Whether each request costs money.
  };

  virtual ~Archive() = default;

  // The archive that the path shows now, which a later change of mount does not redirect. Keep it
  // briefly, since it holds the mount, and no longer than this object.
  virtual Task<Result<Pinned>> Pin() {
    co_return Pinned{std::shared_ptr<Archive>(std::shared_ptr<void>(), this)};
  }

  // Differs for a copy in another directory or bucket, and lasts through restarts. Zero if unknown.
  virtual Task<Result<std::uint64_t>> Identify() { co_return 0; }

  // What its file system has left, if that is known.
  virtual Task<std::optional<std::int64_t>> FreeBytes() { co_return std::nullopt; }

  // The object is the parts joined. It appears whole or not at all, and is durable on return.
  virtual Task<Status> Put(std::string name, std::vector<Bytes> parts) = 0;
  // Gives fewer bytes only where the object ends. kIoError means that the store could not read
  // this very object, so a refusal or an unknown answer is kUnavailable.
  virtual Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) = 0;
  // Whether reads of the object are known to hang, while others do not.
  virtual bool Hangs(const std::string& /*name*/) const { return false; }
  // Whether it `Hangs` with errors. One that is only late is not damaged, so it is left as it is.
  virtual bool KeepsFailing(const std::string& /*name*/) const { return false; }
  // After a read of the object has failed, waits until these two can tell.
  virtual Task<> AwaitVerdict(std::string /*name*/) const { co_return; }
  // For how long the first of those has hung.
  virtual Duration longest_hang() const { return {}; }
  // The objects directly in `folder`, which ends in "/", under their whole names, sorted. An
  // archive that cannot be pinned also takes the start of a name.
  virtual Task<Result<std::vector<ObjectEntry>>> List(std::string folder) = 0;
  // Succeeds if the object is missing.
  virtual Task<Status> Remove(std::string name) = 0;

  // Copies an empty object within one place, even if every request may reach another. Fails with
  // kOutdated if the request was repeated, since it may then have reached two places.
  virtual Task<Status> Copy(std::string from, std::string to) {
    const Result<Bytes> original = co_await Get(std::move(from), 0, 1);
    if (!original.ok()) co_return original.status();
    co_return co_await Put(std::move(to), {});
  }
};

}  // namespace upwell
