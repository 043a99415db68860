// Makes keys and X.509 certificates.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "upwell/result.h"

namespace upwell {

// Both in PEM. Certificates last ten years.
struct Identity {
  std::string certificate;
  std::string key;
};

struct CertificateRequest {
  std::string name;
  std::string usage;               // "serverAuth", "clientAuth", or both with a comma between.
  std::vector<std::string> hosts;  // Names or IP addresses.
};

struct IssuedIdentities {
  Identity authority;
  std::vector<Identity> issued;  // In the order of the requests.
};

// Has the authority, or else a new one, sign a new key for each request.
Result<IssuedIdentities> IssueCertificates(const std::vector<CertificateRequest>& requests,
                                           const std::optional<Identity>& given_authority);

}  // namespace upwell
