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
    flush_time = 0)"));
  ASSERT_TRUE(settings.ok());
  EXPECT_THAT(settings->etcd, ElementsAre("a:2379", "b:2379"));
  EXPECT_EQ(settings->node.memory_bytes, 256'000'000'000);
  EXPECT_EQ(settings->node.founders, 64);
  EXPECT_FALSE(settings->node.helper_nodes);
  EXPECT_EQ(settings->node.flush_time, 0s);
}

TEST(ConfigFile, LetsAHostOverrideTheRest) {
  const std::string text = "rack = 'any'\n[hosts]\nn1 = { rack = 'a' }\nn10 = { rack = 'b' }";
  EXPECT_EQ(Read(text, "n1")->at("rack"), "a");
  EXPECT_EQ(Read(text, "N10.example.org")->at("rack"), "b");
  EXPECT_EQ(Read(text, "n100")->at("rack"), "any");
}

TEST(ConfigFile, MatchesAHostWithOrWithoutItsDomain) {
  const std::string text = "rack = 'any'\n[hosts]\n'n1.example.org' = { rack = 'a' }\n";
  EXPECT_EQ(Read(text, "N1")->at("rack"), "a");
  EXPECT_EQ(Read(text, "n1.example")->at("rack"), "a");
  EXPECT_EQ(Read(text, "n1.other.org")->at("rack"), "any");
  EXPECT_EQ(Read(text, "n")->at("rack"), "any");
  EXPECT_EQ(Read(text + "n1 = { rack = 'b' }", "N1.example.org")->at("rack"), "a");
  EXPECT_THAT(Read(text + "'n1.other.org' = {}", "n1").status().message(), HasSubstr("both"));
}

TEST(ConfigFile, RefusesAnEntryThatCanMatchNoHost) {
  for (const std::string name : {"n*", "n[1-4]", "n1,n2", "n1 ", "n1:7400", "10.0.0.1", ""})
    EXPECT_THAT(ErrorIn("[hosts]\n'" + name + "' = {}"), HasSubstr(":2: hosts:")) << name;
}

TEST(ConfigFile, PartsPlacesAsPeopleTypeThem) {
  for (const std::string list : {"'/a b, c ,\ts3://d/e, '", "[' /a b', 'c ', ' s3://d/e']"}) {
    Arguments texts = *Read("sources = " + list);
    ASSERT_TRUE(AnchorPaths(texts, "/top").ok());
    EXPECT_THAT(ParseSettings(texts)->sources, ElementsAre("/a b", "/top/c", "s3://d/e"));
  }
  for (const std::string list : {"'/a /b'", "'/a;/b'", "'/a:~/b'", "'s3://a s3://b'", "['/a,b']"})
    EXPECT_THAT(ErrorIn("sources = " + list), HasSubstr("comma")) << list;
}

TEST(ConfigFile, RefusesASpaceThatWouldMakeAnotherName) {
  EXPECT_THAT(ErrorIn("rack = 'a '"), HasSubstr("rack: \"a \" begins or ends with a space"));
  EXPECT_THAT(ErrorIn("sources = '/a,\u00a0/b'"), HasSubstr("begins or ends with a space"));
  Arguments flags = {{"archive", " /shared"}};
  EXPECT_THAT(AnchorPaths(flags, "/top").message(), HasSubstr("with a space"));
}

TEST(ConfigFile, DoesNotRepeatASecretThatIsGivenInItsPlace) {
  for (const std::string text : {"c0ffee42c0ffee42\n", "c0ffee42c0ffee4=\r\n", "c0ffee42+c0ffee=="})
    EXPECT_THAT(ErrorIn(text), AllOf(HasSubstr(":1: "), testing::Not(HasSubstr("c0ffee"))));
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

TEST(ConfigFile, KeepsItsHostsWhenItIsChanged) {
  const std::string path = testing::TempDir() + std::to_string(getpid()) + ".toml";
  std::ofstream(path) << "disk = '1GB'\n[hosts]\nhere = { rack = 'a' }";
  const std::string changed = *ChangedConfigFile(path, {{"memory", "2GB"}});
  EXPECT_EQ(*Read(changed), (Arguments{{"memory", "2GB"}, {"rack", "a"}}));
}

TEST(ConfigFile, ReadsBackWhatItWrites) {
  const Arguments settings = {{"archive", "/a \"b\" \\ é #'"}, {"memory", "1 GiB"}};
  EXPECT_EQ(*Read(FormatConfigFile(settings)), settings);
}

}  // namespace
}  // namespace upwell
