// Tests of the pool of large buffers, against what the kernel says is resident.
#include "base/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <set>
#include <span>
#include <thread>

namespace upwell {
namespace {

constexpr std::int64_t kPage = PagePool::kPageBytes;

// Marks each of its pages, and checks the marks as it goes back.
class PooledBuffer {
 public:
  PooledBuffer(PagePool& pool, std::size_t size, unsigned mark)
      : pool_(pool), bytes_(pool.Take(size), size), mark_(static_cast<std::byte>(mark | 1U)) {
    for (std::size_t at = 0; at < size; at += kPage) bytes_[at] = mark_;
  }
  PooledBuffer(const PooledBuffer&) = delete;
  PooledBuffer& operator=(const PooledBuffer&) = delete;
  ~PooledBuffer() {
    int changed = 0;
    for (std::size_t at = 0; at < bytes_.size(); at += kPage) changed += bytes_[at] != mark_;
    EXPECT_EQ(changed, 0);
    pool_.GiveBack(bytes_.data(), bytes_.size());
  }

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  PagePool& pool_;
  std::span<std::byte> bytes_;
  std::byte mark_;
};

class PagePoolTest : public testing::Test {
 protected:
  std::unique_ptr<PooledBuffer> Take(std::size_t size) {
    auto buffer = std::make_unique<PooledBuffer>(pool, size, random());
    for (std::size_t at = 0; at < size; at += kPage) touched.insert(&buffer->bytes()[at]);
    return buffer;
  }

  // Of the pages that buffers have had.
  std::int64_t ResidentBytes() const {
    return kPage * std::ranges::count_if(touched, [](std::byte* page) {
             unsigned char resident = 0;
             return mincore(page, kPage, &resident) == 0 && (resident & 1U) != 0;
           });
  }

  PagePool pool;
  std::mt19937 random{1};
  std::set<std::byte*> touched;
};

TEST_F(PagePoolTest, FreedPagesServeBuffersOfOtherSizes) {
  std::vector<std::unique_ptr<PooledBuffer>> small(100);
  for (auto& buffer : small) buffer = Take(100'000);
  const std::size_t pages = touched.size();
  small.clear();
  EXPECT_EQ(ResidentBytes(), pages * kPage);
  const auto large = Take(9 * kMiB);
  const auto other = Take(300'001);
  EXPECT_EQ(touched.size(), pages);
}

TEST_F(PagePoolTest, KeepsBoundedSparesOnceItsBuffersAreBack) {
  std::vector<std::unique_ptr<PooledBuffer>> buffers(100);
  for (auto& buffer : buffers) buffer = Take(1'500'000);
  std::ranges::shuffle(buffers, random);
  buffers.clear();
  const std::int64_t spare_bytes = pool.LimitGrowth(0).size_bytes;
  EXPECT_NEAR(spare_bytes, PagePool::kLeastSpareLimitBytes, 2 * PagePool::kHugePageBytes);
  pool.LimitGrowth(-spare_bytes);
  pool.Trim();
  EXPECT_LT(pool.LimitGrowth(0).size_bytes, PagePool::kHugePageBytes);
  EXPECT_LT(ResidentBytes(), 8 * kMiB);
}

TEST_F(PagePoolTest, GivesUpAddressesThatItNoLongerUses) {
  auto buffer = Take(100 * kMiB);
  std::byte* const middle = &buffer->bytes()[50 * kMiB];
  buffer.reset();
  pool.LimitGrowth(-kGiB);
  pool.Trim();
  unsigned char resident = 0;
  EXPECT_EQ(mincore(middle, kPage, &resident), -1);
  buffer = Take(100 * kMiB);
}

TEST_F(PagePoolTest, AFullCacheOfUnevenBuffersStaysWithinItsLimitAndMostlyReusesPages) {
  constexpr std::int64_t kCacheBytes = 64 * kMiB;
  constexpr std::int64_t kRoomBytes = 8 * kMiB;
  pool.LimitGrowth(kCacheBytes + kRoomBytes);
  std::vector<std::unique_ptr<PooledBuffer>> cache;
  std::int64_t cached_bytes = 0;
  std::int64_t taken_pages = 0;
  std::int64_t fresh_pages = 0;
  for (int i = 0; i < 2000; ++i) {
    const std::int64_t size = kPage * static_cast<std::int64_t>(10 + (random() % 200));
    for (cached_bytes += size; cached_bytes > kCacheBytes; cache.pop_back()) {
      std::swap(cache[random() % cache.size()], cache.back());
      cached_bytes -= std::ssize(cache.back()->bytes());
    }
    std::byte* const next = pool.Take(size);
    std::vector<unsigned char> resident(size / kPage);
    ASSERT_EQ(mincore(next, size, resident.data()), 0);
    pool.GiveBack(next, size);
    taken_pages += size / kPage;
    fresh_pages += std::ranges::count(resident, 0);
    cache.push_back(Take(size));
  }
  EXPECT_LT(cached_bytes + pool.LimitGrowth(0).size_bytes,
            kCacheBytes + kRoomBytes + PagePool::kHugePageBytes);
  EXPECT_LT(fresh_pages, taken_pages / 4);
}

TEST_F(PagePoolTest, ReturnsFreePagesThatBecameResidentAgain) {
  const auto before = Take(100'000);
  auto middle = Take(4 * kMiB);
  const auto after = Take(4 * kMiB);
  const std::span<std::byte> hole = middle->bytes();
  middle.reset();
  pool.LimitGrowth(-kGiB);
  pool.Trim();
  const std::int64_t trimmed_bytes = ResidentBytes();
  std::ranges::fill(hole, std::byte{0});  // As the kernel may.
  ASSERT_GT(ResidentBytes(), trimmed_bytes);
  pool.ReturnRefilled();
  EXPECT_EQ(ResidentBytes(), trimmed_bytes);
}

TEST_F(PagePoolTest, ThreadsNeverShareOrLoseAPageWhileOthersAreReturned) {
  std::vector<std::jthread> threads;
  for (unsigned seed = 0; seed < 4; ++seed) {
    threads.emplace_back([this, seed] {
      std::mt19937 own(seed);
      std::vector<std::unique_ptr<PooledBuffer>> held(20);
      for (int i = 0; i < 2000; ++i) {
        held[own() % held.size()] = std::make_unique<PooledBuffer>(pool, 1 + (own() % kMiB), own());
        if (i % 20 != 0) continue;
        pool.LimitGrowth((static_cast<std::int64_t>(own() % 16) - 8) * kMiB);
        pool.Trim();
        pool.ReturnRefilled();
      }
    });
  }
}

TEST(TryAllocate, StartsOnAPageWhenAskedWhateverTheSize) {
  for (const std::size_t size : {0L, 1L, 5'000L, 20'000L, 3 * kMiB, 129 * kMiB}) {
    const auto buffer = TryAllocate(size, BufferStart::kOnPage);
    ASSERT_NE(buffer, nullptr);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.get()) % kPage, 0) << size;
    EXPECT_NE(TryAllocate(size), nullptr);
  }
}

TEST(PagePoolOfProcess, ServesAChildThatWasForkedWhileAnotherThreadUsedIt) {
  PagePool& pool = PagePool::OfProcess();
  const PooledBuffer kept(pool, kMiB, 0);
  const std::jthread user([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) pool.GiveBack(pool.Take(kPage), kPage);
  });
  for (int i = 0; i < 20; ++i) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      _exit(pool.Take(kPage) != nullptr ? 0 : 1);
    }
    int status = 1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace upwell
