// init, etcd and prefix: what a site needs before its nodes and programs start.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/copies.h"
#include "base/status.h"
#include "cli/commands.h"
#include "config/config_file.h"
#include "config/node_setup.h"
#include "config/quantity.h"
#include "etcd/own_member.h"
#include "etcd/watcher.h"
#include "os/files.h"
#include "os/machine.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// From this many machines on, two are often down together. See journal/three-copies.md.
constexpr int kLargeCluster = 32;

Status Init(const Arguments& arguments) {
  UPWELL_LET(tls, Blame("--tls", ParseSwitch(ValueOr(arguments, "tls", "on"))));
  Arguments texts = OnlySettings(arguments);
  UPWELL_TRY(AnchorPaths(texts, fs::current_path()));
  texts.insert({{"dir", "/var/lib/upwell/node"},
                {"etcd_dir", "/var/lib/upwell/etcd"},
                {"credentials", "credentials/node"}});
  UPWELL_LET(settings, ParseSettings(texts));
  // With fewer, third copies would cost as much, and two failures could still stop the cluster.
  const bool can_spare_two =
      std::min<std::size_t>(settings.etcd.size(), settings.node.founders) >= VotersFor(kMostCopies);
  if (can_spare_two) texts.emplace("copies", "3");
  if (settings.node.copies == kMostCopies) texts.emplace("founders", "3");
  if (settings.etcd.size() < VotersFor(kMostCopies) &&
      (texts.contains("copies") ? settings.node.copies == kMostCopies
                                : settings.node.founders >= kLargeCluster)) {
    fmt::print(stderr, "To outlast any two failures at once, name five machines in --etcd.\n");
  }
  const bool ipv6 = IsIpv6Only(ParseAddress(settings.etcd.front())->host);
  texts.emplace("listen", ipv6 ? "[::]:7400" : "0.0.0.0:7400");

  const fs::path out = fs::absolute(arguments.at("directory"));
  if (fs::exists(out / "upwell.toml")) {
    return Error(Code::kAlreadyExists, "{} already holds upwell.toml; choose another directory",
                 out.string());
  }
  CredentialsPlan plan = {.tls = tls, .keep = ValueOr(arguments, "keep_access", "")};
  for (const std::string& etcd : settings.etcd) plan.etcd_hosts.push_back(ParseAddress(etcd)->host);
  UPWELL_TRY(GenerateCredentials(out / "credentials", plan));
  UPWELL_TRY(ReplaceFile(out / "upwell.toml", FormatConfigFile(texts)));
  fmt::print(
      "Made upwell.toml and credentials/ in {}. Copy these to the same place on each machine:\n"
      "  upwell.toml, credentials/node, credentials/etcd\n"
      "Run `upwell etcd` beside each `upwell node`. Those that are no members stand by.\n"
      "Give each user credentials/reader, writer or admin, as ~/.config/upwell/credentials.\n"
      "Keep credentials/authority off the cluster.\n",
      out.string());
  return {};
}

Result<Candidate> OwnCandidate(const Arguments& arguments, const Settings& settings) {
  Candidate own{.founders = settings.etcd,
                .host = ValueOr(arguments, "host", ""),
                .rack = settings.node.rack,
                .machine = settings.node.machine,
                .boot_id = BootId()};
  const auto host_of = [&](std::int64_t place) { return ParseAddress(own.founders[place])->host; };
  if (arguments.contains("member")) {
    if (!own.host.empty())
      return Error(Code::kInvalidArgument, "give only one of --member and --host");
    UPWELL_LET(number, Blame("--member",
                             ParseInteger(arguments.at("member"), 1, std::ssize(own.founders))));
    own.founder = number - 1;
    own.host = host_of(number - 1);
    return own;
  }
  std::vector<int> places;
  for (int place = 0; place < std::ssize(own.founders); ++place) {
    if (own.host.empty() ? IsThisMachine(host_of(place)) : own.host == host_of(place))
      places.push_back(place);
  }
  if (places.size() == 1) {
    own.founder = places.front();
    own.host = host_of(places.front());
  }
  const std::string noted = own.host.empty() ? NotedHost(settings.etcd_dir) : "";
  const bool is_clone = !noted.empty() && Resolves(noted) && !IsThisMachine(noted);
  if (own.host.empty() && !is_clone) own.host = noted;
  // A member whose name does not resolve just now must not stand by under another.
  if (own.host.empty() && (is_clone || !HasEtcdLog(settings.etcd_dir)))
    own.host =
        settings.node.address.empty() ? HostName() : ParseAddress(settings.node.address)->host;
  if (places.size() > 1 || own.host.empty() || (arguments.contains("found") && !own.founder)) {
    return Error(Code::kInvalidArgument, "which of {} is this? Give --member, counting from 1",
                 fmt::join(own.founders, ", "));
  }
  return own;
}

Status Etcd(const Arguments& arguments) {
  UPWELL_LET(settings, ReadSettings(arguments, {"etcd", "etcd_dir", "credentials"}));
  if (arguments.count("found") + arguments.count("trust_disk") + arguments.count("certify") > 1)
    return Error(Code::kInvalidArgument, "give only one of --found, --trust-disk and --certify");
  if (arguments.contains("certify")) return CertifyMembers(settings);
  UPWELL_LET(own, OwnCandidate(arguments, settings));
  UPWELL_LET(replace_after,
             Blame("--replace-after", ParseDuration(ValueOr(arguments, "replace_after", "30s"))));
  const MemberOptions options{settings, own, replace_after};
  umask(077);
  UPWELL_LET(watcher, Watcher::Fork(options));
  UPWELL_TRY(MakeDirectories(settings.etcd_dir));
  UPWELL_LET(lock, LockDirectory(settings.etcd_dir, /*wait=*/false));
  if (arguments.contains("found")) return AllowFounding(settings.etcd_dir);
  if (arguments.contains("trust_disk")) return TrustDisk(settings.etcd_dir);
  UPWELL_LET(command, AwaitMemberCommand(options));
  UPWELL_TRY(watcher.Begin());
  fcntl(lock.get(), F_SETFD, 0);  // etcd inherits the lock.
  return BecomeProgram(command);
}

// In a wheel, the C library is beside this program's folder. With conda it is further up.
Status Prefix(const Arguments& /*arguments*/) {
  for (fs::path folder = fs::read_symlink("/proc/self/exe"); folder != folder.root_path();) {
    folder = folder.parent_path();
    if (fs::exists(folder / "include/upwell/upwell_c.h") && fs::exists(folder / "share/upwell")) {
      fmt::print("{}\n", folder.string());
      return {};
    }
  }
  return Error(Code::kNotFound,
               "the C library is not installed with this program; run "
               "`cmake --install build --component library --prefix PREFIX`");
}

Option Required(std::string_view key) {
  Option option = FindSetting(key)->option();
  option.kind = Option::kRequired;
  return option;
}

}  // namespace

std::vector<Command> DeployCommands() {
  std::vector<Option> init_options = {
      {"DIRECTORY", "Where upwell.toml and credentials/ go", Option::kRequired},
      Required("etcd"),
      Required("archive"),
      {"--tls", "off trusts the network between clients and nodes; tokens still apply (on)"},
      {"--keep-access", "An earlier credentials/, whose authority and clients' tokens stay good"}};
  for (const char* key : {"founders", "copies", "memory", "disk", "dir", "etcd_dir", "listen"}) {
    init_options.push_back(FindSetting(key)->option());
  }
  return {
      {"init", "Make the settings file and the credentials for a real cluster",
       "upwell init /etc/upwell --etcd n1:2379,n2:2379,n3:2379 --archive /shared/upwell \\\n"
       "    --founders 64 --memory 200GB --disk 3.5TB",
       init_options, Init},
      {"etcd",
       "Run this machine's member of a real cluster's etcd, or stand by to replace one",
       "upwell etcd --config /etc/upwell/upwell.toml",
       {{"--config", "The nodes' settings file", Option::kRequired},
        FindSetting("etcd_dir")->option(),
        {"--member", "Its place in the setting `etcd`, from 1 (the one that is this machine)"},
        {"--host", "By which name others reach a machine that `etcd` does not list (as a node's)"},
        {"--replace-after", "How long another member may be down before it is replaced (30s)"},
        {"--found", "Only allow its next start to begin a new cluster", Option::kFlag},
        // Leaves absent members out with no proof. It is off since an old disk would undo commits.
        // Give it when this disk is known to be current. See journal/etcd-restarts.md.
        {"--trust-disk", "Only allow its next start not to wait for absent members", Option::kFlag},
        {"--certify", "Only make credentials/etcd anew, for the members that the settings name",
         Option::kFlag}},
       Etcd},
      {"prefix",
       "Print where the C library and the Fortran module are installed",
       "cmake -S . -B build -DCMAKE_PREFIX_PATH=$(upwell prefix)",
       {},
       Prefix},
  };
}

}  // namespace upwell
