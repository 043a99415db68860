// The other places than its archive that a node has been told to copy to.
#pragma once

#include <functional>
#include <map>

#include "base/status.h"
#include "runtime/archive.h"

namespace upwell {

// Opens a directory or a bucket that an operator has named, without waiting for it.
using PlaceOpener = std::function<Result<std::shared_ptr<Archive>>(const std::string& place)>;

// Each is opened once, since closing one may have to wait for a mount that hangs.
class Places {
 public:
  explicit Places(PlaceOpener open) : open_(std::move(open)) {}

  Result<std::shared_ptr<Archive>> Open(const std::string& place) {
    if (const auto known = opened_.find(place); known != opened_.end()) return known->second;
    if (!open_) return Error(Code::kInvalidArgument, "this node can open no other place");
    UPWELL_LET(archive, open_(place));
    if (opened_.size() >= kMostKept)
      std::erase_if(opened_, [](const auto& one) { return one.second.use_count() == 1; });
    return opened_[place] = archive;
  }

 private:
  static constexpr std::size_t kMostKept = 8;  // Past it, those that are idle are closed.

  PlaceOpener open_;
  std::map<std::string, std::shared_ptr<Archive>> opened_;
};

}  // namespace upwell
