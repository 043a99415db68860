// Whole messages over a stream of bytes.
#pragma once

#include <memory>

#include "base/semaphore.h"
#include "host/bulk_mover.h"
#include "host/capped_link.h"
#include "host/socket.h"
#include "runtime/network.h"

namespace upwell {

struct FramingOptions {
  // Set on the accepting side, which does not trust its peer. Large heads wait for room here.
  Semaphore* head_room = nullptr;
  CappedLink* capped_link = nullptr;
  // Null: the loop moves every byte itself. Otherwise the stream must have a socket.
  BulkMover* mover = nullptr;
  // On the accepting side, how long a peer may stop in the middle of a message.
  Duration stall_limit = 8s;
  Bytes (*allocate_cells)(std::size_t size) = Bytes::Allocate;
};

// What the options point to must outlive the connection.
std::unique_ptr<Connection> MakeFramedConnection(std::unique_ptr<ByteStream> stream,
                                                 FramingOptions options);

// What a message without cells looks like on the stream.
std::string FrameOf(const std::string& head);

}  // namespace upwell
