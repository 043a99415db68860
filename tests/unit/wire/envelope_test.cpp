#include "wire/envelope.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wire/handshake.h"

namespace upwell {
namespace {

using namespace std::string_literals;

const std::string kSample = "body\x02\x01\0\0\0\0\0\0\x07\0\x03\x04\x02"s;

TEST(Envelope, KeepsItsLayout) {
  const auto cause = static_cast<Cause>(7);
  EXPECT_EQ(EncodeEnvelope({Envelope::Kind::kAnswer, 258, 0, Code::kNotFound, "body", 0, 2, cause}),
            kSample);
  EXPECT_THAT(*DecodeEnvelope(kSample), testing::FieldsAre(Envelope::Kind::kAnswer, 258, 0,
                                                           Code::kNotFound, "body", 0, 2, cause));
}

TEST(Envelope, ACallCarriesItsTimeLeft) {
  const std::string head = EncodeEnvelope({Envelope::Kind::kCall, 1, 7, Code::kOk, "body", 9});
  EXPECT_THAT(head, testing::StartsWith("body\x09\0\0\0\x01"s));
  EXPECT_THAT(*DecodeEnvelope(head), testing::FieldsAre(Envelope::Kind::kCall, 1, 7, Code::kOk,
                                                        "body", 9, 2, Cause::kOther));
  EXPECT_FALSE(DecodeEnvelope(head.substr(5)).ok());
}

TEST(Envelope, RefusesWhatItDoesNotKnow) {
  EXPECT_FALSE(DecodeEnvelope("").ok());
  EXPECT_FALSE(DecodeEnvelope(kSample.substr(5)).ok());
  for (const std::size_t from_end : {2, 3}) {
    std::string head = kSample;
    head[head.size() - from_end] = 99;
    EXPECT_FALSE(DecodeEnvelope(head).ok());
  }
}

TEST(Handshake, AgreesOnTheNewestSharedVersionOrNamesTheOlderSide) {
  using testing::HasSubstr;
  EXPECT_EQ(*AgreeOnVersion({2, 4}, {2, 3}), 3);
  EXPECT_EQ(*AgreeOnVersion({2, 3}, {3, 5}), 3);
  EXPECT_THAT(AgreeOnVersion({2, 3}, {4, 5}).status().message(), HasSubstr("Upwell on the client"));
  EXPECT_THAT(AgreeOnVersion({4, 5}, {2, 3}).status().message(), HasSubstr("Upwell on the nodes"));
}

}  // namespace
}  // namespace upwell
