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
  std::optional<Identity> earlier = {};  // Whose key it keeps.
};

struct IssuedIdentities {
  Identity authority;
  std::vector<Identity> issued;  // In the order of the requests.
};

// Has the authority, or else a new one, sign a key for each request.
Result<IssuedIdentities> IssueCertificates(const std::vector<CertificateRequest>& requests,
                                           const std::optional<Identity>& given_authority);

// An authority, and a certificate that it has signed. Both are for the identity's key, so whoever
// has that key can make an authority that trusts the certificate.
struct SelfCertified {
  std::string authority;
  std::string certificate;
};
Result<SelfCertified> CertifyOwnKey(const Identity& identity, const CertificateRequest& request);

// Whether the certificate is for that name or IP address.
Result<bool> NamesHost(const Identity& identity, const std::string& host);

}  // namespace upwell
