// Notices a disk that hangs. The journal does too, but only while someone writes.
#pragma once

#include <optional>

#include "base/scheduler.h"
#include "node/member/identity.h"

namespace upwell {

class DiskProbe {
 public:
  Task<> Run(Disk& disk, Duration period) {
    std::shared_ptr<File> file;
    for (;; co_await Sleep(period)) {
      began_ = Now();
      if (file) {
        (void)co_await file->Read(0, Bytes::kDirectIoAlignment);
      } else if (auto opened = co_await disk.Open(kIdentityFile); opened.ok()) {
        file = *std::move(opened);
      }
      began_.reset();
    }
  }

  // How long the probe under way has waited.
  Duration lag() const { return began_ ? Now() - *began_ : 0ns; }

 private:
  std::optional<MonotonicTime> began_;
};

}  // namespace upwell
