// The settings file.
#include "config/config_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "config/settings.h"

namespace upwell {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

Result<Arguments> Read(const std::string& text, const std::string& host = "here") {
  const std::string path = testing::TempDir() + std::to_string(getpid()) + ".toml";
  std::ofstream(path) << text;
  auto settings = ReadConfigFile(path, host);
  std::filesystem::remove(path);
  return settings;
}

std::string ErrorIn(const std::string& text) { return Read(text).status().message(); }

TEST(ConfigFile, TakesEachKindOfValue) {
  const auto settings = ParseSettings(*Read(R"(
    etcd = ["a:2379", "b:2379"]
    memory = "256GB"
    founders = 64
    helper_nodes = false
    lease = 0)"));
  ASSERT_TRUE(settings.ok());
  EXPECT_THAT(settings->etcd, ElementsAre("a:2379", "b:2379"));
  EXPECT_EQ(settings->node.memory_bytes, 256'000'000'000);
  EXPECT_EQ(settings->node.founders, 64);
  EXPECT_FALSE(settings->node.helper_nodes);
  EXPECT_EQ(settings->node.lease, 0s);
}

TEST(ConfigFile, LetsAHostOverrideTheRest) {
  const std::string text = "rack = 'any'\n[hosts]\nn1 = { rack = 'a' }\nn10 = { rack = 'b' }";
  EXPECT_EQ(Read(text, "n1")->at("rack"), "a");
  EXPECT_EQ(Read(text, "N10.example.org")->at("rack"), "b");
  EXPECT_EQ(Read(text, "n100")->at("rack"), "any");
}

TEST(ConfigFile, NamesTheLineAndTheKeyOfAMistake) {
  EXPECT_THAT(ErrorIn("\nmemory = 'lots'"), HasSubstr(".toml:2: memory: \"lots\" is not a size"));
  EXPECT_THAT(ErrorIn("memory = 256"), HasSubstr("memory: \"256\" is only 256 B"));
  EXPECT_THAT(ErrorIn("memry = '1GB'"), HasSubstr("\"memry\" is not a setting"));
  EXPECT_THAT(ErrorIn("[node]\nmemory = '1GB'"), HasSubstr("\"node\" is not a setting"));
  EXPECT_THAT(ErrorIn("disk = ['1GB']"), HasSubstr("disk: expected one value"));
  EXPECT_THAT(ErrorIn("\n\ndisk = 4TB"), AllOf(HasSubstr(":3:"), HasSubstr("disk = 4TB")));
  EXPECT_THAT(ErrorIn("[hosts.elsewhere]\nlisten = 'nowhere'"), HasSubstr(":2: listen:"));
}

TEST(ConfigFile, ReadsBackWhatItWrites) {
  const Arguments settings = {{"archive", "/a \"b\" \\ é #'"}, {"memory", "1 GiB"}};
  EXPECT_EQ(*Read(FormatConfigFile(settings)), settings);
}

}  // namespace
}  // namespace upwell
