// What a client does with answers whose masks and sizes do not fit what it asked for.
#include "client/read/read_buffer.h"

#include <gmock/gmock.h>

namespace upwell {
namespace {

TEST(ReadBuffer, PlacesNothingOfAnAnswerThatDoesNotFit) {
  const Layout layout{.rank = 1, .chunk_shape = {3}, .fill_value = std::string(8, 0)};
  const Box box{{0, 6}};
  std::array<std::uint64_t, 6> out{};
  const ReadBuffer buffer(layout, {&box, 1}, std::as_writable_bytes(std::span(out)).data());
  const auto place = [&](std::vector<std::uint64_t> words, std::vector<std::int64_t> masked_bytes) {
    return buffer.Place(buffer.shares.front().parcel, Bytes::Copy(std::as_bytes(std::span(words))),
                        masked_bytes);
  };
  const std::vector<std::uint64_t> sound{1, 2, 3, 9, 0b101, 4, 6};
  for (const auto& sizes : std::vector<std::vector<std::int64_t>>{
           {}, {0}, {0, 0}, {0, 24}, {0, 40}, {0, -8}, {32, 0}, {0, INT64_MAX}, {0, 32, 0}}) {
    EXPECT_FALSE(place(sound, sizes));
  }
  EXPECT_FALSE(place({1, 2, 3, 9, 0b111, 4, 6}, {0, 32}));
  EXPECT_FALSE(place({1, 2, 3, 9, 0b101, 4, 6, 7}, {0, 32}));
  EXPECT_THAT(out, testing::Each(0));
  EXPECT_TRUE(place(sound, {0, 32}));
  EXPECT_THAT(out, testing::ElementsAre(1, 2, 3, 4, 9, 6));
}

}  // namespace
}  // namespace upwell
