#include "rpc/inquiry.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

// A question to the notaries with the tokens 1, 2 and 3, which has been sent once.
class InquiryTest : public testing::Test, private DatagramSocket {
 protected:
  static constexpr std::uint64_t kPanel = 77;
  static constexpr Sketch kSteps = Sketch::Of({4, 8});

  InquiryTest() { inquiry_.Send({}); }

  static std::shared_ptr<Panel> MakePanel() {
    auto panel = std::make_shared<Panel>();
    panel->card.set_id(kPanel);
    panel->card.set_key_id(5);
    panel->card.set_key(NotaryKeys("secret").KeyOf(5));
    for (const std::uint64_t token : {1, 2, 3}) {
      panel->card.add_seats()->set_token(token);
      panel->endpoints[token] = {std::to_string(token)};
    }
    return panel;
  }
  NotaryDatagram AnswerOf(std::uint64_t token, std::uint64_t mark = 0) const {
    NotaryDatagram answer = sent_.back();
    answer.token = token;
    answer.mark = Version{mark};
    answer.Seal(question_.panel->card.key());
    return answer;
  }
  bool IsDoneAfter(const NotaryDatagram& answer) {
    inquiry_.Hear(answer, {});
    return inquiry_.done();
  }

  std::vector<NotaryDatagram> sent_;
  std::vector<Endpoint> last_sent_to_;
  const std::shared_ptr<Panel> panel_ = MakePanel();
  const Question question_{panel_, ArrayId{9}, kSteps};
  Inquiry inquiry_{question_, *this, /*nonce=*/1000, {}};

 private:
  void Send(std::span<const Endpoint> to, std::span<const std::byte> datagram) override {
    last_sent_to_.assign(to.begin(), to.end());
    std::ranges::copy(datagram, sent_.emplace_back().bytes().begin());
  }
  bool Receive(std::span<std::byte> /*datagram*/) override { return false; }
};

TEST_F(InquiryTest, TheWholePanelConfirmsOnlyItsPanelAndStepsFromItsHighestMarkOn) {
  const Testimony& said = inquiry_.testimony();
  EXPECT_FALSE(IsDoneAfter(AnswerOf(3, 20)));
  EXPECT_FALSE(IsDoneAfter(AnswerOf(2)));
  EXPECT_FALSE(said.Confirms(kPanel, Version{20}, kSteps));
  EXPECT_FALSE(said.Confirms(0, Version{20}, kSteps));
  EXPECT_TRUE(IsDoneAfter(AnswerOf(1, 10)));
  EXPECT_TRUE(said.Confirms(kPanel, Version{20}, kSteps));
  EXPECT_TRUE(said.Confirms(kPanel, Version{21}, Sketch::Of({5, 6})));
  EXPECT_FALSE(said.Confirms(kPanel, Version{19}, kSteps));
  EXPECT_FALSE(said.Confirms(kPanel + 1, Version{20}, kSteps));
  EXPECT_FALSE(said.Confirms(kPanel, Version{20}, Sketch::Of({3, 8})));
  EXPECT_FALSE(said.Confirms(kPanel, Version{20}, Sketch::Of({4, 9})));
}

TEST_F(InquiryTest, SparesAnswerInPlaceOfSeatsAndTheirMarksCount) {
  for (const std::uint64_t token : {4, 5}) panel_->card.add_spares()->set_token(token);
  for (const std::uint64_t token : {5, 5, 6, 2}) EXPECT_FALSE(IsDoneAfter(AnswerOf(token, 10)));
  EXPECT_TRUE(IsDoneAfter(AnswerOf(4, 20)));
  EXPECT_EQ(inquiry_.testimony().mark, Version{20});
}

TEST_F(InquiryTest, ANotaryThatAnswersAgainCountsOnce) {
  EXPECT_FALSE(IsDoneAfter(AnswerOf(3)));
  for (const std::uint64_t mark : {0, 0, 1}) EXPECT_FALSE(IsDoneAfter(AnswerOf(1, mark)));
}

TEST_F(InquiryTest, AStrangerAndAnEchoOfTheQuestionDoNotCount) {
  for (const std::uint64_t token : {1, 3}) EXPECT_FALSE(IsDoneAfter(AnswerOf(token)));
  EXPECT_FALSE(IsDoneAfter(AnswerOf(4)));
  EXPECT_FALSE(IsDoneAfter(sent_.back()));
}

TEST_F(InquiryTest, AnAnswerToAnotherQuestionDoesNotCount) {
  for (const std::uint64_t token : {1, 3}) EXPECT_FALSE(IsDoneAfter(AnswerOf(token)));
  NotaryDatagram old = AnswerOf(2);
  --old.nonce;
  old.Seal(question_.panel->card.key());
  EXPECT_FALSE(IsDoneAfter(old));
  ++old.nonce;
  EXPECT_FALSE(IsDoneAfter(old));
}

TEST_F(InquiryTest, AnAnswerWithAnotherKeyOrAnyBitChangedLeavesNoTrace) {
  for (const std::uint64_t token : {1, 3}) EXPECT_FALSE(IsDoneAfter(AnswerOf(token)));
  for (const std::string& key : {NotaryKeys("secret").KeyOf(6), NotaryKeys("other").KeyOf(5), {}}) {
    NotaryDatagram forged = AnswerOf(2);
    forged.Seal(key);
    EXPECT_FALSE(IsDoneAfter(forged));
  }
  for (std::size_t bit = 0; bit < 8 * sizeof(NotaryDatagram); ++bit) {
    NotaryDatagram spoiled = AnswerOf(2, 9);
    spoiled.bytes()[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_FALSE(IsDoneAfter(spoiled)) << bit;
  }
  EXPECT_TRUE(IsDoneAfter(AnswerOf(2, 3)));
  EXPECT_EQ(inquiry_.testimony().mark, Version{3});
}

TEST_F(InquiryTest, IsSentAgainLessAndLessOften) {
  for (MonotonicTime now{}; now < MonotonicTime(1s); now += 100us) inquiry_.Send(now);
  EXPECT_EQ(sent_.size(), 8);
}

TEST_F(InquiryTest, IsSentAgainOnlyToThoseThatHaveNotAnswered) {
  for (const std::uint64_t token : {1, 3}) EXPECT_FALSE(IsDoneAfter(AnswerOf(token)));
  inquiry_.Send(MonotonicTime(1s));
  EXPECT_EQ(last_sent_to_, std::vector<Endpoint>{"2"});
}

TEST_F(InquiryTest, LostTriesDoNotPassForALongRoundTrip) {
  inquiry_.Send(MonotonicTime(500ms));
  for (const std::uint64_t token : {1, 2, 3}) inquiry_.Hear(AnswerOf(token), MonotonicTime(501ms));
  EXPECT_TRUE(question_.panel->answers());
  EXPECT_LT(question_.panel->round_trip.load(), 2ms);
}

}  // namespace
}  // namespace upwell
