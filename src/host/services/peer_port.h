// Calls the peer port of a member of etcd. Until etcd starts, `upwell etcd` answers there.
#pragma once

#include <string>

#include "host/host_runtime.h"
#include "host/services/etcd_roster.pb.h"
#include "host/tls.h"

namespace upwell {

struct PeerPortAnswer {
  int status = 0;  // Of HTTP. Zero if none came within a second.
  std::string body;
};

Task<PeerPortAnswer> CallPeerPort(HostRuntime& runtime, const TlsContext& tls, std::string address,
                                  std::string path);

// A word as text, which also serves as the path of a call. The second gives nothing for other text.
std::string FormatWord(const pb::MemberWord& word);
std::optional<pb::MemberWord> ParseWord(std::string_view text);

// Gives the member's own word, if it waits to start.
Task<std::optional<pb::MemberWord>> TellMember(HostRuntime& runtime, const TlsContext& tls,
                                               std::string peer_address,
                                               const pb::MemberWord& word);

}  // namespace upwell
