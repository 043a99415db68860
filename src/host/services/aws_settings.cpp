#include "host/services/aws_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <aws/common/string.h>
#include <aws/sdkutils/aws_profile.h>

#include <algorithm>
#include <cstdlib>

#include "base/status.h"
#include "host/posix.h"
#include "host/services/aws.h"

namespace upwell {
namespace {

using Profiles = Owned<aws_profile_collection, aws_profile_collection_release>;
using AwsString = Owned<aws_string, aws_string_destroy>;

AwsString ToAwsString(const std::string& text) {
  return AwsString(aws_string_new_from_c_str(AwsAllocator(), text.c_str()));
}

// AWS's command line takes more than its C library does: keys in any case, with any indentation
// and with ":" for "=". So people's files have them, and this rewrites them for the library.
std::string Normalised(const std::string& text) {
  std::string lines;
  std::size_t nested_beyond = std::string::npos;  // The indentation of a key without a value.
  for (const absl::string_view raw : absl::StrSplit(absl::StripPrefix(text, "\uFEFF"), '\n')) {
    std::string line(absl::StripAsciiWhitespace(raw));
    const std::size_t equals = line.find_first_of("=:");
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    if (line.starts_with('[') || equals == std::string::npos) {
      nested_beyond = std::string::npos;
    } else {
      const std::size_t indentation = raw.find_first_not_of(" \t");
      const bool nested = indentation > nested_beyond;
      if (!nested) nested_beyond = equals + 1 == line.size() ? indentation : std::string::npos;
      line = fmt::format("{}{}={}", nested ? " " : "",
                         absl::AsciiStrToLower(line.substr(0, equals)), line.substr(equals + 1));
    }
    lines += line + "\n";
  }
  return lines;
}

Result<Profiles> ReadProfiles(const char* variable, const char* usual_name,
                              aws_profile_source_type type) {
  const std::string home = FirstVariable({"HOME"});
  const std::string named = FirstVariable({variable});
  std::string path = named.empty() ? home + "/.aws/" + usual_name : named;
  if (path.starts_with("~/")) path.replace(0, 1, home);
  const auto text = ReadWholeFile(path);
  // A service's home is often closed to it.
  if (!text.ok() && text.code() != Code::kNotFound && !named.empty()) return text.status();
  const std::string lines = Normalised(text.ok() ? *text : "");
  const aws_byte_buf buffer = aws_byte_buf_from_array(lines.data(), lines.size());
  Profiles profiles(aws_profile_collection_new_from_buffer(AwsAllocator(), &buffer, type));
  if (profiles) return profiles;
  return Error(Code::kIoError, "{} is malformed: it must hold [SECTION] and KEY = VALUE lines",
               path);
}

const aws_profile* Section(const AwsSettings& settings, aws_profile_section_type type,
                           const std::string& name) {
  return aws_profile_collection_get_section(settings.profiles.get(), type, ToAwsString(name).get());
}

const aws_profile* OwnProfile(const AwsSettings& settings) {
  return Section(settings, AWS_PROFILE_SECTION_TYPE_PROFILE, settings.profile);
}

std::string Value(const aws_profile* section, const std::string& key,
                  const std::string& nested_key = "") {
  const aws_profile_property* property =
      section == nullptr ? nullptr : aws_profile_get_property(section, ToAwsString(key).get());
  if (property == nullptr) return "";
  const aws_string* value = nested_key.empty() ? aws_profile_property_get_value(property)
                                               : aws_profile_property_get_sub_property(
                                                     property, ToAwsString(nested_key).get());
  return value == nullptr ? "" : aws_string_c_str(value);
}

// Empty if no setting names one.
Result<std::string> ConfiguredUrl(const AwsSettings& settings, const std::string& service) {
  if (absl::EqualsIgnoreCase(FirstVariable({"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"},
                                           settings.Property("ignore_configured_endpoint_urls")),
                             "true")) {
    return std::string();
  }
  const std::string services_name = settings.Property("services");
  const aws_profile* services = Section(settings, AWS_PROFILE_SECTION_TYPE_SERVICES, services_name);
  if (services == nullptr && !services_name.empty()) {
    return Error(Code::kIoError, "the AWS profile '{}' names [services {}], which is missing",
                 settings.profile, services_name);
  }
  const std::string variable = "AWS_ENDPOINT_URL_" + absl::AsciiStrToUpper(service);
  for (const std::string& url :
       {FirstVariable({variable.c_str(), "AWS_ENDPOINT_URL"}),
        Value(services, service, "endpoint_url"),
        Value(OwnProfile(settings), service, "endpoint_url"), settings.Property("endpoint_url")}) {
    if (url.empty()) continue;
    if (!absl::StartsWithIgnoreCase(url, "http://") &&
        !absl::StartsWithIgnoreCase(url, "https://")) {
      return Error(Code::kIoError, "the endpoint for {} must begin with https:// or http://",
                   service);
    }
    return std::string(absl::StripSuffix(url, "/"));
  }
  return std::string();
}

std::string AwsUrl(std::string_view service, const std::string& region) {
  return fmt::format("https://{}.{}.amazonaws.com{}", service, region,
                     region.starts_with("cn-") ? ".cn" : "");
}

}  // namespace

std::string FirstVariable(std::initializer_list<const char*> names, const std::string& otherwise) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

std::string AwsSettings::Property(const std::string& key) const {
  return Value(OwnProfile(*this), key);
}

bool AwsSettings::MoveToRegion(const std::string& name) {
  const auto fits = [](char c) { return absl::ascii_isalnum(c) || c == '-'; };
  if (name.empty() || name == region || !std::ranges::all_of(name, fits)) return false;
  region = name;
  if (s3_is_aws) s3_url = AwsUrl("s3", region);
  return true;
}

Result<AwsSettings> ReadAwsSettings() {
  UPWELL_LET(config, ReadProfiles("AWS_CONFIG_FILE", "config", AWS_PST_CONFIG));
  UPWELL_LET(keys, ReadProfiles("AWS_SHARED_CREDENTIALS_FILE", "credentials", AWS_PST_CREDENTIALS));
  AwsSettings settings{.profile = FirstVariable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"}, "default"),
                       .profiles = Profiles(aws_profile_collection_new_from_merge(
                           AwsAllocator(), config.get(), keys.get()))};
  if (OwnProfile(settings) == nullptr && settings.profile != "default") {
    return Error(Code::kIoError, "AWS's shared files have no profile '{}'; check AWS_PROFILE",
                 settings.profile);
  }
  settings.region =
      FirstVariable({"AWS_REGION", "AWS_DEFAULT_REGION"}, settings.Property("region"));
  if (settings.region.empty()) settings.region = "us-east-1";
  settings.ca_bundle = FirstVariable({"AWS_CA_BUNDLE"}, settings.Property("ca_bundle"));

  UPWELL_LET(s3, ConfiguredUrl(settings, "s3"));
  UPWELL_LET(sts, ConfiguredUrl(settings, "sts"));
  settings.s3_is_aws = s3.empty();
  settings.s3_url = s3.empty() ? AwsUrl("s3", settings.region) : s3;
  settings.sts_url = sts.empty() ? AwsUrl("sts", settings.region) : sts;
  return settings;
}

}  // namespace upwell
