#include "etcd/own_place.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "host/address.h"
#include "host/certificates.h"
#include "host/services/open_archive.h"
#include "node/member/log_finder.h"
#include "os/files.h"
#include "os/machine.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Files in a member's directory.
constexpr std::string_view kRosterNote = "roster";
constexpr std::string_view kLeftNote = "roster-left";
constexpr std::string_view kHostNote = "host";
constexpr std::string_view kHostNameNote = "host-name";
constexpr std::string_view kFoundedNote = "founded";
constexpr std::string_view kAuthorities = "authorities.pem";
constexpr std::string_view kOwnCertificate = "host.pem";

constexpr Duration kArchivePatience = 5s;

std::string ReadNote(const fs::path& path) {
  const Result<std::string> text = ReadWholeFile(path);
  return text.ok() ? *text : "";
}

TlsFiles RoleFiles(const Settings& settings) {
  return EtcdServerFiles(fs::path(settings.credentials).parent_path() / "etcd");
}

Result<Identity> ReadRole(const TlsFiles& role) {
  UPWELL_LET(certificate, ReadWholeFile(role.certificate));
  UPWELL_LET(key, ReadWholeFile(role.key));
  return Identity{certificate, key};
}

}  // namespace

std::string NotedHost(const fs::path& data_dir) { return ReadNote(data_dir / kHostNote); }

Status CheckNameIsNoLeftover(const std::string& host, const fs::path& data_dir) {
  const auto brief = [](const std::string& name) { return name.substr(0, name.find('.')); };
  const std::string noted = ReadNote(data_dir / kHostNameNote);
  if (noted == brief(HostName())) return {};
  if (noted != brief(host) || !ResolvesToLoopback(host))
    return ReplaceFile(data_dir / kHostNameNote, brief(HostName()));
  return Error(
      Code::kUnavailable,
      "this machine seems to be a clone of {0}; take {0} off its loopback address in /etc/hosts",
      host);
}

// etcd insists that a peer's certificate names its host, which `init` knew only for the first
// members. But all members have one key, so they can certify each other with it.
Status PrepareCertificates(const MemberOptions& options) {
  const fs::path dir = options.settings.etcd_dir;
  const TlsFiles role = RoleFiles(options.settings);
  UPWELL_LET(identity, ReadRole(role));
  UPWELL_LET(authority, ReadWholeFile(role.authority));
  UPWELL_LET(made, CertifyOwnKey(identity, {"Upwell etcd member",
                                            "serverAuth,clientAuth",
                                            {options.own.host, "127.0.0.1"}}));
  UPWELL_TRY(ReplaceFile(dir / kAuthorities, authority + "\n" + made.authority));
  return ReplaceFile(dir / kOwnCertificate, made.certificate + identity.certificate);
}

Status CertifyMembers(const Settings& settings) {
  CredentialsPlan plan = {.keep = fs::path(settings.credentials).parent_path()};
  if (const Result<Identity> earlier = ReadRole(RoleFiles(settings)); earlier.ok())
    plan.earlier_etcd = *earlier;
  for (const std::string& etcd : settings.etcd) plan.etcd_hosts.push_back(ParseAddress(etcd)->host);
  const fs::path draft = plan.keep / "certifying";
  fs::remove_all(draft);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(draft, ignored);
  };
  UPWELL_TRY(GenerateCredentials(draft, plan));
  // The members' key stays the same, and must not be missing at any moment.
  fs::create_directory(plan.keep / "etcd", draft / "etcd");
  for (const auto& file : std::vector(fs::directory_iterator(draft / "etcd"), {}))
    fs::rename(file, plan.keep / "etcd" / file.path().filename());
  UPWELL_TRY(SyncDirectory(plan.keep / "etcd"));
  return SyncDirectory(plan.keep);
}

Status ForgetRosters(const fs::path& data_dir) {
  fs::remove(data_dir / kRosterNote);
  fs::remove(data_dir / kLeftNote);
  return ReplaceFile(data_dir / kFoundedNote, std::to_string(GenerationAfter(0)));
}

std::uint64_t GenerationAfter(std::uint64_t generation) {
  return std::max<std::uint64_t>(generation + 1,
                                 std::chrono::system_clock::now().time_since_epoch() / 1ms);
}

Result<std::unique_ptr<OwnPlace>> OwnPlace::Open(HostRuntime& runtime,
                                                 const MemberOptions& options) {
  const fs::path dir = options.settings.etcd_dir;
  TlsFiles files = RoleFiles(options.settings);
  UPWELL_LET(identity, ReadRole(files));
  UPWELL_LET(is_named, NamesHost(identity, options.own.host));
  files.authority = dir / kAuthorities;
  if (!is_named) files.certificate = dir / kOwnCertificate;
  UPWELL_LET(tls, LoadMutualTlsContext(files));
  return std::unique_ptr<OwnPlace>(new OwnPlace(runtime, options, std::move(files), tls));
}

OwnPlace::OwnPlace(HostRuntime& runtime, const MemberOptions& options, TlsFiles files,
                   const std::shared_ptr<const TlsContext>& tls)
    : runtime_(runtime),
      options_(options),
      dir_(options.settings.etcd_dir),
      files_(std::move(files)),
      tls_(tls),
      finder_(runtime, options.settings.etcd, options.settings.etcd_prefix, tls),
      saved_(ReadNote(dir_ / kRosterNote)) {
  finder_.Believe(RosterIn(saved_));
  if (const auto note = ReadWholeFile(dir_ / kLeftNote); note.ok()) left_ = RosterIn(*note);
  if (!absl::SimpleAtoi(ReadNote(dir_ / kFoundedNote), &founded_)) founded_ = 0;
}

EtcdRoster OwnPlace::RosterIn(std::string_view note) const {
  const std::vector<std::string>& founders = finder_.founders();
  return ParseRoster(note, founders.size()).value_or(EtcdRoster{0, founders});
}

EtcdEnsemble OwnPlace::EnsembleOf(const EtcdRoster& roster) const {
  std::vector<EtcdEnsemble::Member> members;
  for (const std::string& client : roster.members)
    members.push_back({client, PeerAddressOf(client)});
  return {std::move(members), files_, /*from_roster=*/roster.generation > 0};
}

void OwnPlace::Hear(std::string_view text) {
  const std::optional<EtcdRoster> heard = ParseRoster(text, roster().members.size());
  if (!heard || heard->generation <= founded_) return;
  finder_.Hear(*heard);
  if (heard->generation <= std::max(roster().generation, refuted_through_)) return;
  finder_.Believe(*heard);
  Save();
}

Task<> OwnPlace::HearArchive() {
  if (!archive_) {
    auto opened = OpenArchive(runtime_, options_.settings.archive);
    if (!opened.ok()) co_return;
    archive_ = *std::move(opened);
  }
  const auto rosters = co_await Within(Now() + kArchivePatience, ReadArchivedRosters(*archive_));
  for (const std::string& text : rosters.value_or(std::vector<std::string>())) Hear(text);
}

Task<std::optional<EtcdView>> OwnPlace::Look(bool everywhere) {
  const std::uint64_t believed = roster().generation;
  std::optional<EtcdView> view = co_await finder_.Look(everywhere);
  if (roster().generation < believed) refuted_through_ = std::max(refuted_through_, believed);
  if (!Save()) view.reset();
  co_return view;
}

Task<> OwnPlace::Put(std::string key, std::string value) {
  etcd::Txn txn;
  etcd::Put& put = *txn.add_then()->mutable_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
  return Send(std::move(txn));
}

bool OwnPlace::Save() {
  const std::string text = FormatRoster(roster());
  if (text == saved_) return true;
  Status status = ReplaceFile(dir_ / kHostNote, options_.own.host);
  if (const EtcdRoster before = RosterIn(saved_);
      status.ok() && !index() && PlaceOf(options_.own, before)) {
    left_ = before;
    status = ReplaceFile(dir_ / kLeftNote, saved_);
  }
  if (status.ok()) status = ReplaceFile(dir_ / kRosterNote, text);
  if (!status.ok()) {
    spdlog::warn("{}", status.message());
    return false;
  }
  spdlog::info("etcd's members are now {}", fmt::join(roster().members, ", "));
  saved_ = text;
  return true;
}

}  // namespace upwell
