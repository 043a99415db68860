// Learns which regions of a tile its readers want, so that memory need not keep the rest.
#pragma once

#include <memory>

#include "grid/excerpt.h"

namespace upwell {

class ReadRegions {
 public:
  // A `guess` is a client's read-ahead, which often tries regions that nobody wants.
  void OnRead(const Layout& layout, const Box& region, bool guess);

  // Null unless they are a small part of a chunk, and reads have kept within them for a while.
  std::shared_ptr<const Regions> Settled() const {
    return calm_reads_ >= reads_to_settle_ ? regions_ : nullptr;
  }
  // Changes whenever a read goes beyond them. It is odd.
  std::uint16_t serial() const { return serial_; }
  static constexpr std::uint16_t kOutdated = 2;

 private:
  std::shared_ptr<const Regions> regions_;
  std::uint16_t serial_ = 1;
  std::uint16_t calm_reads_ = 0;
  std::uint16_t strays_ = 0;  // Rises with each guess beyond them, and falls with each read within.
  std::uint16_t reads_to_settle_ = 8;
};

}  // namespace upwell
