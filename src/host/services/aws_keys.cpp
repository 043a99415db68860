#include "host/services/aws_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <aws/auth/credentials.h>
#include <aws/common/date_time.h>
#include <aws/http/proxy.h>

#include <algorithm>
#include <ctime>
#include <pugixml.hpp>

#include "base/status.h"
#include "host/posix.h"
#include "host/services/aws.h"

namespace upwell {
namespace {

using Provider = Owned<aws_credentials_provider, aws_credentials_provider_release>;

// For a key that names no expiry. One that does is renewed halfway through what is left of it.
constexpr Duration kRenewalPeriod = 1min;
constexpr Duration kShortestUse = 1s;
constexpr Duration kLongestLife = 12h;
constexpr Duration kPauseAfterFailure = 5s;

std::string_view NameOf(KeySource source) {
  constexpr std::array kNames = {"the environment", "the web identity", "the profile",
                                 "the container's role", "the instance's role"};
  return kNames[static_cast<std::size_t>(source)];
}

std::string TokenFile(const AwsSettings& settings) {
  return FirstVariable({"AWS_WEB_IDENTITY_TOKEN_FILE"},
                       settings.Property("web_identity_token_file"));
}

bool IsEc2() {
  const auto begins = [](const char* path, const char* prefix) {
    const auto text = ReadWholeFile(path);
    return text.ok() && absl::StartsWithIgnoreCase(*text, prefix);
  };
  return begins("/sys/devices/virtual/dmi/id/sys_vendor", "Amazon EC2") ||
         begins("/sys/hypervisor/uuid", "ec2");
}

Result<Provider> MakeProvider(const AwsSettings& settings, KeySource source) {
  if (source == KeySource::kEnvironment) {
    const aws_credentials_provider_environment_options options{};
    return Provider(aws_credentials_provider_new_environment(AwsAllocator(), &options));
  }
  if (source == KeySource::kInstance) {
    const aws_credentials_provider_imds_options options{.bootstrap = AwsThreads()};
    return Provider(aws_credentials_provider_new_imds(AwsAllocator(), &options));
  }
  Result<AwsTls> tls = AwsTls();
  if (source == KeySource::kContainer || !settings.Property("role_arn").empty()) {
    tls = MakeAwsTls(settings.ca_bundle);
    UPWELL_TRY(tls);
  }
  if (source == KeySource::kContainer) {
    const aws_credentials_provider_ecs_environment_options options{.bootstrap = AwsThreads(),
                                                                   .tls_ctx = tls->get()};
    return Provider(aws_credentials_provider_new_ecs_from_environment(AwsAllocator(), &options));
  }
  // STS is reached through the web proxy. A role's `credential_source` is local, and must not be.
  proxy_env_var_settings proxy{.env_var_type = settings.Property("credential_source").empty()
                                                   ? AWS_HPEV_ENABLE
                                                   : AWS_HPEV_DISABLE};
  const aws_credentials_provider_profile_options options{
      .profile_name_override = ToCursor(settings.profile),
      .profile_collection_cached = settings.profiles.get(),
      .bootstrap = AwsThreads(),
      .tls_ctx = tls->get(),
      .proxy_ev_settings = &proxy};
  return Provider(aws_credentials_provider_new_profile(AwsAllocator(), &options));
}

// Blocks: a profile may run a program.
Result<AwsKey> AskProvider(const AwsSettings& settings, KeySource source) {
  using Answer = std::promise<Result<AwsKey>>;
  const auto take = [](aws_credentials* key, int error, void* pointer) {
    const std::unique_ptr<Answer> answer(static_cast<Answer*>(pointer));
    if (key == nullptr) return answer->set_value(Status(Code::kUnavailable, aws_error_str(error)));
    aws_credentials_acquire(key);
    answer->set_value(AwsKey(key, aws_credentials_release));
  };
  UPWELL_LET(provider, MakeProvider(settings, source));
  auto answer = std::make_unique<Answer>();
  auto future = answer->get_future();
  if (!provider ||
      aws_credentials_provider_get_credentials(provider.get(), take, answer.get()) != 0) {
    return Status(Code::kIoError, aws_error_str(aws_last_error()));
  }
  std::ignore = answer.release();
  return future.get();
}

// The library's own provider reaches STS only on port 443 of a bare host name, and sites' stores
// answer at the URL of their S3.
Task<Result<AwsKey>> AskSts(HostRuntime& runtime, const AwsSettings& settings) {
  const auto token = ReadWholeFile(TokenFile(settings));
  if (!token.ok()) co_return Status(Code::kIoError, token.status().message());
  std::string session =
      FirstVariable({"AWS_ROLE_SESSION_NAME"}, settings.Property("role_session_name"));
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}"
      "&WebIdentityToken={}",
      UrlEscape(FirstVariable({"AWS_ROLE_ARN"}, settings.Property("role_arn"))),
      UrlEscape(session.empty() ? "upwell" : session),
      UrlEscape(std::string(absl::StripAsciiWhitespace(*token))));
  UPWELL_CO_LET(client, AwsClient::Open(runtime, settings, settings.sts_url));
  UPWELL_CO_LET(response,
                co_await client->Send({"POST",
                                       settings.sts_url + "/",
                                       {{"Content-Type", "application/x-www-form-urlencoded"}},
                                       Bytes::Copy(form)}));

  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const auto field = [&](const char* name) {
    const auto named = [&](pugi::xml_node node) { return std::string_view(node.name()) == name; };
    return ToCursor(document.find_node(named).child_value());
  };
  const aws_byte_cursor expiry_text = field("Expiration");
  aws_date_time expiry;
  if (aws_date_time_init_from_str_cursor(&expiry, &expiry_text, AWS_DATE_FORMAT_ISO_8601) == 0) {
    const aws_credentials* key =
        aws_credentials_new(AwsAllocator(), field("AccessKeyId"), field("SecretAccessKey"),
                            field("SessionToken"), expiry.timestamp);
    if (key != nullptr) co_return AwsKey(key, aws_credentials_release);
  }
  co_return Error(Code::kIoError, "STS answers HTTP {} {}", response.status,
                  FromCursor(field("Code")));
}

std::optional<Duration> LifeLeft(const AwsKey& key) {
  const std::uint64_t expiry = aws_credentials_get_expiration_timepoint_seconds(key.get());
  if (expiry == UINT64_MAX) return {};
  const std::chrono::seconds left(static_cast<std::int64_t>(expiry) - std::time(nullptr));
  return std::min(left, std::chrono::duration_cast<std::chrono::seconds>(kLongestLife));
}

bool Same(const AwsKey& one, const AwsKey& other) {
  return std::ranges::all_of(
      std::array{aws_credentials_get_access_key_id, aws_credentials_get_secret_access_key,
                 aws_credentials_get_session_token},
      [&](auto part) { return FromCursor(part(one.get())) == FromCursor(part(other.get())); });
}

}  // namespace

Result<KeySource> ChooseKeySource(const AwsSettings& settings) {
  const auto has = [&](const char* key) { return !settings.Property(key).empty(); };
  const auto set = [](const char* variable) { return !FirstVariable({variable}).empty(); };
  if (set("AWS_ACCESS_KEY_ID")) {
    if (set("AWS_SECRET_ACCESS_KEY")) return KeySource::kEnvironment;
    return Error(Code::kIoError, "AWS_ACCESS_KEY_ID is set, but AWS_SECRET_ACCESS_KEY is not");
  }
  if (has("source_profile") || has("credential_source")) return KeySource::kProfile;
  if (!TokenFile(settings).empty()) return KeySource::kWebIdentity;
  if (has("aws_access_key_id") || has("credential_process")) return KeySource::kProfile;
  if (set("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") || set("AWS_CONTAINER_CREDENTIALS_FULL_URI")) {
    return KeySource::kContainer;
  }
  if (!absl::EqualsIgnoreCase(FirstVariable({"AWS_EC2_METADATA_DISABLED"}), "true") &&
      (set("AWS_EC2_METADATA_SERVICE_ENDPOINT") || IsEc2())) {
    return KeySource::kInstance;
  }
  return Error(Code::kIoError,
               "no key for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add the profile "
               "'{}' to {}",
               settings.profile,
               FirstVariable({"AWS_SHARED_CREDENTIALS_FILE"}, "~/.aws/credentials"));
}

Task<Result<AwsKey>> AwsKeys::Get() {
  if (Now() >= renew_at_) UPWELL_CO_TRY(co_await renewal_.Run(0, [this] { return Renew(); }));
  co_return key_;
}

Task<bool> AwsKeys::Replace(AwsKey key) {
  if (key == key_) renew_at_ = MonotonicTime::min();
  const auto fresh = co_await Get();
  co_return fresh.ok() && !Same(*fresh, key);
}

Task<Status> AwsKeys::Renew() {
  const auto key = co_await Fetch();
  if (key.ok()) {
    key_ = *key;
    renew_at_ = Now() + std::max(LifeLeft(key_).value_or(2 * kRenewalPeriod) / 2, kShortestUse);
  } else if (key_ && LifeLeft(key_).value_or(kLongestLife) > kPauseAfterFailure) {
    renew_at_ = Now() + kPauseAfterFailure;
  } else {
    co_return key.status();
  }
  co_return Status();
}

Task<Result<AwsKey>> AwsKeys::Fetch() {
  const auto settings = co_await runtime_.OffloadTo(blocking_, &ReadAwsSettings);
  UPWELL_CO_TRY(settings);
  const auto source = ChooseKeySource(*settings);
  UPWELL_CO_TRY(source);
  const auto ask = [settings = *settings, source = *source] {
    return AskProvider(settings, source);
  };
  const auto key =
      co_await (*source == KeySource::kWebIdentity ? AskSts(runtime_, *settings)
                                                   : runtime_.OffloadTo(blocking_, ask));
  if (key.ok()) co_return key;
  co_return Error(key.code(), "cannot get a key from {}: {}", NameOf(*source),
                  key.status().message());
}

}  // namespace upwell
