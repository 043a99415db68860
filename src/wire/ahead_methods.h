// The calls behind read-ahead. A guess itself is a `ReadMethod`.
#pragma once

#include "wire/messages.pb.h"
#include "wire/method.h"

namespace upwell {

// 0.4.0 also has 13, 240, 241 and 243.

// Answers once the steps of these cells are settled, or if the client lacks the cells, once their
// chunks are full. It sends none of them.
using AwaitWritesMethod =
    Method<242, pb::ReadRequest, pb::Empty, Access::kRead, Channel::kControl, IfAbandoned::kCancel>;
using ReportUseMethod = Method<244, pb::GuessUse, pb::Empty, Access::kRead, Channel::kRead>;
// Says of the array what the answer to a guess would, and reads no cells. Since 0.7.0.
using AttestMethod = Method<245, pb::ReadRequest, pb::ReadResponse, Access::kRead, Channel::kRead>;

}  // namespace upwell
