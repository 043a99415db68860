#include "node/source/attach_guard.h"

#include "node/access/access_control.h"

namespace upwell {

Status AttachGuard::Confine(const Call& call, std::string& path) const {
  UPWELL_LET(rights, RightsOf(log_.state(), call.from->account));
  UPWELL_LET(confined, rights.Confine(path));
  path = std::move(confined);
  return {};
}

Answered<BrowseMethod> AttachGuard::Browse(const pb::BrowseRequest& request, const Call& call) {
  pb::BrowseRequest confined = request;
  if (request.has_read()) {
    UPWELL_CO_TRY(Confine(call, *confined.mutable_read()->mutable_path()));
  } else if (request.stat().empty()) {
    UPWELL_CO_TRY(Confine(call, *confined.mutable_list()));
  }
  for (std::string& path : *confined.mutable_stat()) UPWELL_CO_TRY(Confine(call, path));
  auto answer = co_await sources_.Browse(confined);
  // The client knows its files by the paths that it gave.
  for (int i = 0; answer.ok() && !request.has_read() && i < request.stat_size(); ++i)
    answer->message.mutable_entries(i)->set_name(request.stat(i));
  co_return answer;
}

Answered<ExtendManifestMethod> AttachGuard::Extend(const pb::ExtendManifestRequest& request,
                                                   const Call& call) {
  pb::ExtendManifestRequest confined = request;
  for (auto* parts : {confined.mutable_top()->mutable_parts(), confined.mutable_parts()}) {
    for (pb::SourcePart& part : *parts) UPWELL_CO_TRY(Confine(call, *part.mutable_path()));
  }
  co_return co_await sources_.Extend(confined, call);
}

}  // namespace upwell
