// Where the S3 archive finds its endpoint and its key. Every server here is the scripted one.
#include <gmock/gmock.h>

#include <fstream>

#include "host/services/s3_bucket.h"
#include "unit/host/scripted_s3.h"

namespace upwell {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const Scripted kObject{200, "x"};
const std::string kRoleKey = R"({"Code": "Success", "AccessKeyId": "ROLE", "SecretAccessKey": "s",
    "Token": "session", "Expiration": "2100-01-01T00:00:00Z"})";

Scripted StsKey(const std::string& id, const std::string& expiry) {
  return {200, fmt::format("<Response><Result><Credentials><AccessKeyId>{}</AccessKeyId>"
                           "<SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>"
                           "<Expiration>{}</Expiration></Credentials></Result></Response>",
                           id, expiry)};
}

auto SignedBy(const std::string& id) { return HasSubstr("Credential=" + id + "/"); }

class AwsSettingsTest : public ScriptedS3 {
 protected:
  AwsSettingsTest() { unsetenv("AWS_ACCESS_KEY_ID"); }

  void Write(const char* variable, const std::string& text) {
    std::ofstream(scratch / variable, std::ios::binary) << text;
    setenv(variable, (scratch / variable).c_str(), 1);
  }
  void Config(const std::string& text) { Write("AWS_CONFIG_FILE", text); }
  void Keys(const std::string& text) { Write("AWS_SHARED_CREDENTIALS_FILE", text); }
  void Reopen() { archive = Must(OpenArchive(*loop, "s3://bucket", 0, 0ns, /*patience=*/0ns)); }
  Status Read() { return loop->Run(archive->Get("a", 0, 1)).status(); }
  std::string Refusal() { return OpenArchive(*loop, "s3://bucket").status().message(); }

  ScratchDirectory scratch;
};

TEST_F(AwsSettingsTest, FilesAreReadAsPeopleSaveThem) {
  const std::vector<std::string> files = {
      "[sea]\r\naws_access_key_id = K\r\n# aws_access_key_id = L\r\naws_secret_access_key = S=\r\n",
      "\uFEFF[sea]\nAWS_ACCESS_KEY_ID=K\nAws_Secret_Access_Key=S",
      "[land]\nx =\n  y = z\n [sea]\n  aws_access_key_id: K\n\n\taws_secret_access_key : S\n"};
  Config("[default]\nregion=x\n[profile sea]\nREGION = eu-north-1\n");
  setenv("AWS_PROFILE", "sea", 1);
  scope.Spawn(Serve(std::vector(files.size(), kObject)));
  for (const std::string& file : files) {
    Keys(file);
    Reopen();
    Must(Read());
    EXPECT_THAT(heard.back(), AllOf(SignedBy("K"), HasSubstr("/eu-north-1/s3/"))) << file;
  }
}

TEST_F(AwsSettingsTest, AKeyAndItsTokenComeFromOnePlace) {
  Keys("[default]\naws_access_key_id=K\naws_secret_access_key=S\naws_session_token=hush\n");
  setenv("AWS_ACCESS_KEY_ID", "E", 1);
  scope.Spawn(Serve({kObject}));
  Must(Read());
  EXPECT_THAT(heard.at(0), AllOf(SignedBy("E"), Not(HasSubstr("hush"))));
}

TEST_F(AwsSettingsTest, TheMostSpecificEndpointWins) {
  const auto url = [] { return Must(ReadAwsSettings()).s3_url; };
  const std::string profile = "[default]\nendpoint_url = http://127.0.0.1:1/\n";
  unsetenv("AWS_ENDPOINT_URL_S3");
  Config(profile);
  EXPECT_EQ(url(), "http://127.0.0.1:1");
  Config(profile + "s3 =\n  endpoint_url = http://127.0.0.1:2\n");
  EXPECT_EQ(url(), "http://127.0.0.1:2");
  Config(profile +
         "services = site\n[services site]\nsqs =\n  endpoint_url = http://127.0.0.1:9\n"
         "s3 = \r\n  ENDPOINT_URL = http://127.0.0.1:3\n");
  EXPECT_EQ(url(), "http://127.0.0.1:3");
  setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:4", 1);
  EXPECT_EQ(url(), "http://127.0.0.1:4");
  setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:5", 1);
  EXPECT_EQ(url(), "http://127.0.0.1:5");
}

TEST_F(AwsSettingsTest, WhatMightHaveNamedAnEndpointIsNeverIgnored) {
  setenv("AWS_ACCESS_KEY_ID", "E", 1);
  Config("[default]\nservices = site\n");
  EXPECT_THAT(Refusal(), HasSubstr("[services site]"));
  Config("endpoint_url = http://127.0.0.1:1\n");
  EXPECT_THAT(Refusal(), HasSubstr("AWS_CONFIG_FILE is malformed"));
  Config("");
  setenv("AWS_ENDPOINT_URL_S3", "127.0.0.1:1", 1);
  EXPECT_THAT(Refusal(), HasSubstr("https://"));
  setenv("AWS_PROFILE", "land", 1);
  EXPECT_THAT(Refusal(), HasSubstr("'land'"));
}

TEST_F(AwsSettingsTest, ARotatedKeyIsTakenAsSoonAsTheOldIsRefused) {
  const Scripted refused{403, S3Error("InvalidAccessKeyId")};
  scope.Spawn(Serve({kObject, refused, kObject, refused}));
  Keys("[default]\naws_access_key_id=OLD\naws_secret_access_key=S\n");
  Must(Read());
  Keys("[default]\naws_access_key_id=NEW\naws_secret_access_key=S\n");
  Must(Read());
  EXPECT_THAT(Read().message(), HasSubstr("InvalidAccessKeyId"));
  EXPECT_THAT(heard,
              ElementsAre(SignedBy("OLD"), SignedBy("OLD"), SignedBy("NEW"), SignedBy("NEW")));
}

TEST_F(AwsSettingsTest, AProgramGivesTheKey) {
  std::ofstream(scratch / "key") << R"({"Version": 1, "AccessKeyId": "P", "SecretAccessKey": "s"})";
  Config(fmt::format("[default]\ncredential_process = cat {}\n", (scratch / "key").native()));
  scope.Spawn(Serve({kObject}));
  Must(Read());
  EXPECT_THAT(heard.at(0), SignedBy("P"));

  std::filesystem::remove(scratch / "key");
  Reopen();
  EXPECT_THAT(Read().message(), HasSubstr("cannot get a key from the profile"));
}

TEST_F(AwsSettingsTest, AWebIdentityIsExchangedAgainBeforeItsKeyExpires) {
  Write("AWS_WEB_IDENTITY_TOKEN_FILE", "a+token\n");
  setenv("AWS_ROLE_ARN", "arn:role/x", 1);
  scope.Spawn(
      Serve({{403, "<ErrorResponse>" + S3Error("InvalidIdentityToken") + "</ErrorResponse>"},
             StsKey("BRIEF", "2001-01-01T00:00:00Z"),
             kObject,
             StsKey("LONG", "2100-01-01T00:00:00.000Z"),
             kObject,
             kObject}));
  EXPECT_THAT(Read().message(), HasSubstr("InvalidIdentityToken"));
  Must(Read());
  loop->Run([]() -> Task<> { co_await Sleep(1s); }());
  Must(Read());
  Must(Read());
  const auto asks =
      AllOf(HasSubstr("RoleArn=arn%3Arole%2Fx&"), testing::EndsWith("WebIdentityToken=a%2Btoken"),
            Not(HasSubstr("Authorization")));
  EXPECT_THAT(heard,
              ElementsAre(asks, asks, SignedBy("BRIEF"), asks, SignedBy("LONG"), SignedBy("LONG")));
}

TEST_F(AwsSettingsTest, AContainersRoleGivesTheKey) {
  setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", ("http://" + port.address() + "/role").c_str(), 1);
  scope.Spawn(Serve({{200, kRoleKey}, kObject}));
  Must(Read());
  EXPECT_THAT(requests, ElementsAre("GET /role", "GET /bucket/a"));
  EXPECT_THAT(heard.at(1), AllOf(SignedBy("ROLE"), HasSubstr(": session\r\n")));
}

TEST_F(AwsSettingsTest, AnInstancesRoleGivesTheKeyUnlessThatIsDisabled) {
  EXPECT_THAT(Refusal(), HasSubstr("no key for S3"));
  unsetenv("AWS_EC2_METADATA_DISABLED");  // Its endpoint is still the scripted server.
  scope.Spawn(Serve({{200, "pass"}, {200, "role"}, {200, kRoleKey}, kObject}));
  Must(Read());
  EXPECT_EQ(requests.at(0), "PUT /latest/api/token");
  EXPECT_THAT(heard.back(), SignedBy("ROLE"));
}

// It only forms text, and sends nothing.
TEST(S3Url, NamesTheBucketAsItsServerWants) {
  const AwsSettings aws{.s3_url = "https://s3.invalid", .s3_is_aws = true};
  EXPECT_EQ(S3Url(aws, "b", {.key = "a b/c"}), "https://b.s3.invalid/a%20b/c");
  EXPECT_EQ(S3Url(aws, "b.c", {.query = {{"z", "/"}, {"a", ""}}}),
            "https://s3.invalid/b.c/?a=&z=%2F");
  EXPECT_EQ(S3Url({.s3_url = "http://site.invalid"}, "b", {.key = "k"}), "http://site.invalid/b/k");
}

}  // namespace
}  // namespace upwell
