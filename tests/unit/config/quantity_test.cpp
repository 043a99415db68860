// Sizes, rates and durations as people type them.
#include "config/quantity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace upwell {
namespace {

using ::testing::HasSubstr;

TEST(Quantity, ReadsSizesInAnyCaseAndSpacing) {
  EXPECT_EQ(*ParseSize("256GB"), 256'000'000'000);
  EXPECT_EQ(*ParseSize("4 TiB"), 4096 * kGiB);
  EXPECT_EQ(*ParseSize(" 1.5gib "), 1536 * kMiB);
  EXPECT_EQ(*ParseSize("64M"), 64 * kMiB);
  EXPECT_EQ(*ParseSize("64Mi"), 64 * kMiB);
  EXPECT_EQ(*ParseSize("2\u00a0kB"), 2000);
  EXPECT_EQ(*ParseSize("1048576"), kMiB);
}

TEST(Quantity, RefusesWhatIsNoSize) {
  for (const char* text : {"", "GB", "-1GB", "1,5GB", "1,024MB", "1 024 MB", "12 parsecs", "nan",
                           "inf", "1e30", "1GB/s", "0x10"}) {
    EXPECT_EQ(ParseSize(text).code(), Code::kInvalidArgument) << text;
  }
}

TEST(Quantity, TellsBitsFromBytesInRates) {
  EXPECT_EQ(*ParseRate("200mb/s"), 200'000'000);
  EXPECT_EQ(*ParseRate("200 MiB / s"), 200 * kMiB);
  EXPECT_EQ(*ParseRate("200MBps"), 200'000'000);
  EXPECT_EQ(*ParseRate("1GB"), 1'000'000'000);
  EXPECT_EQ(*ParseRate("10Gbit/s"), 1'250'000'000);
  EXPECT_EQ(*ParseRate("10 Gbps"), 1'250'000'000);
  EXPECT_THAT(ParseRate("10Gb/s").status().message(), HasSubstr("Gbit/s or GB/s"));
  EXPECT_FALSE(ParseRate("1GB/min").ok());
}

TEST(Quantity, NeedsAUnitForEveryDurationButZero) {
  EXPECT_EQ(*ParseDuration("20ms"), 20ms);
  EXPECT_EQ(*ParseDuration("1.5 S"), 1500ms);
  EXPECT_EQ(*ParseDuration("2min"), 120s);
  EXPECT_EQ(*ParseDuration("0"), 0s);
  EXPECT_FALSE(ParseDuration("20").ok());
  EXPECT_FALSE(ParseDuration("1e18h").ok());
}

TEST(Quantity, WritesSizesWithTwoOrThreeFigures) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(1536), "1.5 KiB");
  EXPECT_EQ(FormatSize(256 * kGiB), "256 GiB");
}

}  // namespace
}  // namespace upwell
