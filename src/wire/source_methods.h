// The calls behind `upwell attach`.
#pragma once

#include "base/time.h"
#include "base/units.h"
#include "wire/method.h"
#include "wire/source_messages.pb.h"

namespace upwell {

using BrowseMethod = Method<90, pb::BrowseRequest, pb::BrowseResponse, Access::kWrite,
                            Channel::kBulk, IfAbandoned::kCancel>;
using ExtendManifestMethod = Method<91, pb::ExtendManifestRequest, pb::ExtendManifestResponse,
                                    Access::kWrite, Channel::kBulk>;
using CompareSourceMethod = Method<210, pb::CompareSourceRequest, pb::CompareSourceResponse,
                                   Access::kWrite, Channel::kBulk, IfAbandoned::kCancel>;
using ListAttachedMethod = Method<92, pb::ListAttachedRequest, pb::ListAttachedResponse,
                                  Access::kRead, Channel::kBulk, IfAbandoned::kCancel>;
using ListSourceUsersMethod = Method<93, pb::ListSourceUsersRequest, pb::ListSourceUsersResponse,
                                     Access::kRead, Channel::kBulk, IfAbandoned::kCancel>;

// The longest that a node reads cells for the checksums of one `ExtendManifestRequest`.
inline constexpr Duration kLongestChecksumming = 30s;
inline constexpr Duration kLongestAskedChecksumming = 24h;

// Of one `BrowseRequest`.
inline constexpr std::int64_t kMaxBrowsedPaths = 1024;
inline constexpr std::int64_t kMaxBrowsedBytes = 4 * kMiB;

}  // namespace upwell
