// The settings that AWS's own tools use: the environment, and then a profile in the shared files.
#pragma once

#include <initializer_list>
#include <memory>
#include <string>

#include "upwell/result.h"

struct aws_profile_collection;

namespace upwell {

struct AwsSettings {
  // Empty if the profile lacks it.
  std::string Property(const std::string& key) const;
  // Sends S3's requests to that region. Gives false, and changes nothing, if they go there already
  // or it is no region's name. An endpoint that a setting named stays.
  bool MoveToRegion(const std::string& name);

  std::string profile;
  std::shared_ptr<aws_profile_collection> profiles;  // Both files, merged.
  std::string region;
  std::string s3_url;
  bool s3_is_aws = false;  // No setting named an endpoint.
  std::string sts_url;
  std::string ca_bundle;
};

// Fails if a file is malformed or lacks a section that is asked for, since what it would have said
// might have kept the data from going to AWS.
Result<AwsSettings> ReadAwsSettings();

// The first of the variables that is set and not empty.
std::string FirstVariable(std::initializer_list<const char*> names,
                          const std::string& otherwise = "");

}  // namespace upwell
