// Keeps a user's requests about sources within the places that it may attach from.
#pragma once

#include "node/source/source_service.h"

namespace upwell {

// Each passes the request on with its paths as `Rights::Confine` gives them.
class AttachGuard {
 public:
  AttachGuard(const LogView& log, SourceService& sources) : log_(log), sources_(sources) {}

  Answered<BrowseMethod> Browse(const pb::BrowseRequest& request, const Call& call);
  Answered<ExtendManifestMethod> Extend(const pb::ExtendManifestRequest& request, const Call& call);

 private:
  Status Confine(const Call& call, std::string& path) const;

  const LogView& log_;
  SourceService& sources_;
};

}  // namespace upwell
