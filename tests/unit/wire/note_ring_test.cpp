// What the ring of notes delivers, refuses and survives.
#include "wire/note_ring.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>

#include "base/bytes.h"

namespace upwell {
namespace {

class NoteRingTest : public testing::Test {
 protected:
  NoteRingTest() { std::ranges::fill(span_, std::byte{}); }

  std::vector<std::string> Received() {
    std::vector<std::string> notes;
    ring_.Receive([&](std::string_view note) { notes.emplace_back(note); });
    return notes;
  }

  Bytes pages_ = Bytes::AllocateAligned(NoteRing::Bytes());
  std::span<std::byte> span_{pages_.mutable_data(), pages_.size()};
  NoteRing ring_{span_};
};

TEST_F(NoteRingTest, RefusesWhatItCouldNotDeliverSoon) {
  EXPECT_FALSE(ring_.Send("nobody listens"));
  ring_.SetListening(true);
  EXPECT_FALSE(ring_.Send(std::string(1000, 'x')));
  std::size_t taken = 0;
  while (ring_.Send("note")) ++taken;
  EXPECT_THAT(Received(), testing::AllOf(testing::SizeIs(taken), testing::Each("note")));
  EXPECT_TRUE(ring_.Send("more"));
}

TEST_F(NoteRingTest, KeepsEachSendersOrder) {
  ring_.SetListening(true);
  constexpr int kEach = 200;
  {
    std::vector<std::jthread> senders;
    for (char name = 0; name < 4; ++name) {
      senders.emplace_back([this, name] {
        for (int i = 0; i < kEach; ++i) EXPECT_TRUE(ring_.Send(name + std::to_string(i)));
      });
    }
  }
  std::array<int, 4> next{};
  for (const std::string& note : Received()) EXPECT_EQ(std::stoi(note.substr(1)), next[note[0]]++);
  EXPECT_THAT(next, testing::Each(kEach));
}

TEST_F(NoteRingTest, ASenderThatDiedInTheMiddleHoldsUpTheOthersOnlyOnce) {
  ring_.SetListening(true);
  span_[0] = std::byte{1};  // It has claimed the first place.
  EXPECT_TRUE(ring_.Send("after"));
  EXPECT_THAT(Received(), testing::IsEmpty());
  EXPECT_THAT(Received(), testing::ElementsAre("after"));
}

TEST_F(NoteRingTest, ScribbledPagesDoNotHangTheReceiver) {
  std::mt19937 random(1);
  std::ranges::generate(span_, [&] { return static_cast<std::byte>(random()); });
  for (int i = 0; i < 10; ++i) EXPECT_THAT(Received(), testing::IsEmpty());
}

}  // namespace
}  // namespace upwell
