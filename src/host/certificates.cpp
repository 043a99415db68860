#include "host/certificates.h"

#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>

#include "base/check.h"
#include "base/status.h"
#include "host/openssl.h"
#include "host/owned.h"

namespace upwell {
namespace {

constexpr int kLifetimeDays = 3653;
// So that a machine whose clock is behind accepts a new certificate.
constexpr int kBackdateDays = 1;

// With valid input, these calls fail only for want of memory.
void Must(bool succeeded) { UPWELL_CHECK(succeeded, "{}", TakeOpenSslError()); }

class Certificate {
 public:
  // With a new key, or with that of `twin`.
  explicit Certificate(const std::string& name, const Certificate* twin = nullptr)
      : key_(twin != nullptr ? EVP_PKEY_dup(twin->key_.get()) : EVP_EC_gen("P-256")),
        x509_(X509_new()) {
    Must(key_ && x509_);
    X509* x509 = x509_.get();
    std::uint64_t serial = 0;
    Must(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(x509), serial) == 1 &&
         X509_set_version(x509, X509_VERSION_3) == 1 && X509_set_pubkey(x509, key_.get()) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(x509), -kBackdateDays, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(x509), kLifetimeDays, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(x509), "CN", MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                    0) == 1);
  }

  static Result<Certificate> Parse(const Identity& identity, std::string_view whose) {
    const auto open = [](const std::string& text) {
      return Owned<BIO, BIO_free>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
    };
    char no_password = 0;  // Or OpenSSL would ask for one.
    Certificate parsed;
    parsed.x509_.reset(
        PEM_read_bio_X509(open(identity.certificate).get(), nullptr, nullptr, &no_password));
    parsed.key_.reset(
        PEM_read_bio_PrivateKey(open(identity.key).get(), nullptr, nullptr, &no_password));
    X509* x509 = parsed.x509_.get();
    if (x509 == nullptr || !parsed.key_ || X509_check_private_key(x509, parsed.key_.get()) != 1) {
      return Error(Code::kInvalidArgument, "{} key or certificate is unusable: {}", whose,
                   TakeOpenSslError());
    }
    return parsed;
  }

  static Result<Certificate> ParseAuthority(const Identity& identity) {
    UPWELL_LET(parsed, Parse(identity, "the authority's"));
    X509* x509 = parsed.x509_.get();
    if (X509_check_ca(x509) != 1 || X509_get0_subject_key_id(x509) == nullptr ||
        EVP_PKEY_is_a(parsed.key_.get(), "EC") != 1 ||
        X509_cmp_current_time(X509_get0_notAfter(x509)) <= 0) {
      return Status(Code::kInvalidArgument,
                    "the authority has expired, or is not one that `upwell init` made");
    }
    return std::move(parsed);
  }

  bool Names(const std::string& host) const {
    return X509_check_ip_asc(x509_.get(), host.c_str(), 0) == 1 ||
           X509_check_host(x509_.get(), host.data(), host.size(),
                           X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
  }

  void Extend(const Certificate& issuer, int kind, const std::string& value) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer.x509_.get(), x509_.get(), nullptr, nullptr, 0);
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    Must(extension && X509_add_ext(x509_.get(), extension.get(), -1) == 1);
  }

  Identity SignBy(const Certificate& issuer) {
    const Owned<BIO, BIO_free> certificate(BIO_new(BIO_s_mem()));
    const Owned<BIO, BIO_free> key(BIO_new(BIO_s_mem()));
    Must(X509_set_issuer_name(x509_.get(), X509_get_subject_name(issuer.x509_.get())) == 1 &&
         X509_sign(x509_.get(), issuer.key_.get(), EVP_sha256()) > 0 &&
         PEM_write_bio_X509(certificate.get(), x509_.get()) == 1 &&
         PEM_write_bio_PrivateKey(key.get(), key_.get(), nullptr, nullptr, 0, nullptr, nullptr) ==
             1);
    return {Text(certificate.get()), Text(key.get())};
  }

 private:
  Certificate() = default;

  static std::string Text(BIO* memory) {
    char* data = nullptr;
    const auto size = static_cast<std::size_t>(BIO_get_mem_data(memory, &data));
    return {data, size};
  }

  Owned<EVP_PKEY, EVP_PKEY_free> key_;
  Owned<X509, X509_free> x509_;
};

Result<std::string> AlternativeNames(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  auto fits_a_name = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-'; };
  for (const std::string& host : hosts) {
    if (Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str()))) {
      names.push_back("IP:" + host);
    } else if (!host.empty() && std::ranges::all_of(host, fits_a_name)) {
      names.push_back("DNS:" + host);
    } else {
      return Error(Code::kInvalidArgument, "'{}' is neither a host name nor an IP address", host);
    }
  }
  return fmt::to_string(fmt::join(names, ","));
}

Identity SignAsAuthority(Certificate& authority) {
  authority.Extend(authority, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  authority.Extend(authority, NID_key_usage, "critical,keyCertSign");
  authority.Extend(authority, NID_subject_key_identifier, "hash");
  return authority.SignBy(authority);
}

Identity NewAuthority() {
  Certificate authority("Upwell cluster authority");
  return SignAsAuthority(authority);
}

Result<Identity> SignLeaf(Certificate leaf, const CertificateRequest& request,
                          const Certificate& authority) {
  UPWELL_LET(names, AlternativeNames(request.hosts));
  leaf.Extend(authority, NID_basic_constraints, "critical,CA:FALSE");
  leaf.Extend(authority, NID_key_usage, "critical,digitalSignature");
  leaf.Extend(authority, NID_ext_key_usage, request.usage);
  leaf.Extend(authority, NID_authority_key_identifier, "keyid");
  if (!names.empty()) leaf.Extend(authority, NID_subject_alt_name, names);
  return leaf.SignBy(authority);
}

}  // namespace

Result<IssuedIdentities> IssueCertificates(const std::vector<CertificateRequest>& requests,
                                           const std::optional<Identity>& given_authority) {
  IssuedIdentities identities{given_authority ? *given_authority : NewAuthority()};
  UPWELL_LET(authority, Certificate::ParseAuthority(identities.authority));
  for (const CertificateRequest& request : requests) {
    std::optional<Certificate> earlier;
    if (request.earlier) {
      UPWELL_LET(parsed, Certificate::Parse(*request.earlier, "the earlier"));
      earlier = std::move(parsed);
    }
    UPWELL_LET(leaf, SignLeaf(Certificate(request.name, earlier ? &*earlier : nullptr), request,
                              authority));
    identities.issued.push_back(std::move(leaf));
  }
  return identities;
}

Result<SelfCertified> CertifyOwnKey(const Identity& identity, const CertificateRequest& request) {
  UPWELL_LET(own, Certificate::Parse(identity, "the"));
  Certificate authority(request.name + " authority", &own);
  std::string authority_text = SignAsAuthority(authority).certificate;
  UPWELL_LET(leaf, SignLeaf(Certificate(request.name, &own), request, authority));
  return SelfCertified{std::move(authority_text), leaf.certificate};
}

Result<bool> NamesHost(const Identity& identity, const std::string& host) {
  UPWELL_LET(own, Certificate::Parse(identity, "the"));
  return own.Names(host);
}

}  // namespace upwell
