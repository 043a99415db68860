#include "wire/envelope.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace upwell {
namespace {

using namespace std::string_literals;

const std::string kSample = "body\x02\x01\0\0\0\0\0\0\x07\0\x03\x04\x01"s;

TEST(Envelope, KeepsItsLayout) {
  EXPECT_EQ(EncodeEnvelope({Envelope::Kind::kAnswer, 258, 7, Code::kNotFound, "body"}), kSample);
  EXPECT_THAT(*DecodeEnvelope(kSample),
              testing::FieldsAre(Envelope::Kind::kAnswer, 258, 7, Code::kNotFound, "body", 0));
}

TEST(Envelope, ACallCarriesItsTimeLeft) {
  const std::string head = EncodeEnvelope({Envelope::Kind::kCall, 1, 7, Code::kOk, "body", 9});
  EXPECT_THAT(head, testing::StartsWith("body\x09\0\0\0\x01"s));
  EXPECT_THAT(*DecodeEnvelope(head),
              testing::FieldsAre(Envelope::Kind::kCall, 1, 7, Code::kOk, "body", 9));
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
  EXPECT_THAT(DecodeEnvelope("\x02").status().message(), testing::HasSubstr("version 2"));
}

}  // namespace
}  // namespace upwell
