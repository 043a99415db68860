// The calls that look into a node's tiers and fill them.
#pragma once

#include "node/operator/inspect.pb.h"
#include "wire/method.h"

namespace upwell {

inline constexpr int kMaxSurveyBins = 512;

using SurveyMethod =
    Method<40, pb::SurveyRequest, pb::SurveyResponse, Access::kRead, Channel::kControl>;
// Any reader can fill the caches by reading, so this needs no more.
using WarmMethod = Method<41, pb::WarmRequest, pb::WarmResponse, Access::kRead, Channel::kControl>;
using SizesMethod =
    Method<72, pb::SizesRequest, pb::SizesResponse, Access::kRead, Channel::kControl>;

}  // namespace upwell
