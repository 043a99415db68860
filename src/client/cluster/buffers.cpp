#include "client/cluster/buffers.h"

#include "base/page_pool.h"

namespace upwell {

std::shared_ptr<std::byte> AllocateCells(std::size_t size) { return TryAllocate(size); }

Bytes AllocateMessageBuffer(std::size_t size) { return Bytes::Allocate(size); }

}  // namespace upwell
