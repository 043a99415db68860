#include "sim/runtime/file_image.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"

namespace upwell::sim {

void FileImage::Store(Pages& pages, std::int64_t offset, const Bytes& data) {
  for (std::int64_t done = 0; done < std::ssize(data); done += kPageBytes) {
    pages[offset + done] = data.Slice(done, kPageBytes);
  }
}

Bytes FileImage::Read(std::int64_t offset, std::int64_t size) const {
  const Bytes out = Bytes::AllocateAligned(size);
  for (std::int64_t done = 0; done < size; done += kPageBytes) {
    const auto page = pages_.find(offset + done);
    if (page == pages_.end()) {
      std::memset(out.mutable_data() + done, 0, kPageBytes);
    } else {
      std::memcpy(out.mutable_data() + done, page->second.data(), kPageBytes);
    }
  }
  return out.Slice(0, std::clamp<std::int64_t>(size_bytes_ - offset, 0, size));
}

void FileImage::Write(std::int64_t offset, const Bytes& data) {
  const Bytes copy = Bytes::Copy(data.span());
  Store(pages_, offset, copy);
  size_bytes_ = std::max(size_bytes_, offset + std::ssize(copy));
  unsynced_.push_back({changes_++, offset, copy});
}

void FileImage::Resize(std::int64_t size) {
  if (size >= size_bytes_) {
    size_bytes_ = size;
    unsynced_.push_back({changes_++, size, {}});
    return;
  }
  const std::int64_t tail_bytes = size % kPageBytes;
  for (Pages* pages : {&pages_, &durable_pages_}) {
    pages->erase(pages->lower_bound(size), pages->end());
    if (const auto last = pages->find(size - tail_bytes); last != pages->end()) {
      last->second = Bytes::Copy(last->second.span());
      std::memset(last->second.mutable_data() + tail_bytes, 0, kPageBytes - tail_bytes);
    }
  }
  std::erase_if(unsynced_, [size](const Unsynced& write) { return write.offset >= size; });
  for (Unsynced& write : unsynced_) {
    const std::int64_t kept = std::min(std::ssize(write.data), size - tail_bytes - write.offset);
    write.data = write.data.Slice(0, std::max<std::int64_t>(kept, 0));
  }
  size_bytes_ = size;
  durable_size_bytes_ = std::min(durable_size_bytes_, size);
}

void FileImage::Sync(std::uint64_t mark, const Watcher& watcher) {
  for (; !unsynced_.empty() && unsynced_.front().change < mark; unsynced_.pop_front()) {
    const Unsynced& write = unsynced_.front();
    Store(durable_pages_, write.offset, write.data);
    durable_size_bytes_ = std::max(durable_size_bytes_, write.offset + std::ssize(write.data));
    if (watcher) watcher(DurableAround(write).span());
  }
}

// A large write comes in strips, in any order, and a compressed piece may lie across their edges.
Bytes FileImage::DurableAround(const Unsynced& write) {
  has_strips_ |= std::ssize(write.data) >= kMiB;
  if (!has_strips_) return write.data;
  const std::int64_t begin = std::max<std::int64_t>(write.offset - 2 * kMiB, 0);
  const std::int64_t end = write.offset + std::ssize(write.data) + 2 * kMiB;
  std::string around;
  for (auto page = durable_pages_.lower_bound(begin);
       page != durable_pages_.end() && page->first < end; ++page) {
    around += page->second.text();
  }
  return Bytes::Copy(std::as_bytes(std::span(around)));
}

void FileImage::LoseUnsynced() {
  unsynced_.clear();
  pages_ = durable_pages_;
  size_bytes_ = durable_size_bytes_;
}

void FileImage::TearUnsynced(Dice& dice, const Watcher& watcher) {
  const std::deque<Unsynced> writes = unsynced_;
  LoseUnsynced();
  for (const Unsynced& write : writes) {
    const double landed = dice.OneOf({0.0, 0.5, 0.9, 1.0});
    if (landed == 0) continue;
    const Bytes torn = Bytes::Allocate(write.data.size());
    std::ranges::fill_n(torn.mutable_data(), std::ssize(torn), std::byte{});
    std::ranges::copy(Read(write.offset, std::ssize(torn)).span(), torn.mutable_data());
    for (std::int64_t at = 0; at < std::ssize(torn); at += kSectorBytes) {
      std::byte* sector = torn.mutable_data() + at;
      if (dice.Chance(landed)) {
        std::memcpy(sector, write.data.data() + at, kSectorBytes);
      } else if (dice.Chance(0.1)) {
        std::generate_n(sector, kSectorBytes, [&] { return static_cast<std::byte>(dice.Bits()); });
      }
    }
    Write(write.offset, torn);
  }
  Sync(Mark(), watcher);
}

void FileImage::FlipBit(std::int64_t offset, int bit) {
  const std::int64_t page_offset = offset - offset % kPageBytes;
  const Bytes page = Read(page_offset, kPageBytes);
  page.mutable_data()[offset - page_offset] ^= std::byte{1} << bit;
  const Bytes whole = Bytes::Allocate(kPageBytes);
  std::memcpy(whole.mutable_data(), page.data(), kPageBytes);
  pages_[page_offset] = durable_pages_[page_offset] = whole;
}

bool FileImage::BreakSomePage(Dice& dice) {
  if (!pages_.empty()) BreakPage(dice.Pick(pages_).first);
  return !pages_.empty();
}

bool FileImage::Rot(Dice& dice) {
  if (pages_.empty()) return false;
  const auto& [offset, page] = dice.Pick(pages_);
  // Aim at the bytes in use, not at the padding behind them.
  std::int64_t used = kPageBytes;
  while (used > 1 && page.data()[used - 1] == std::byte{}) --used;
  const std::int64_t target = offset + dice.Between(0, used - 1);
  FlipBit(target, static_cast<int>(dice.Below(8)));
  return true;
}

}  // namespace upwell::sim
