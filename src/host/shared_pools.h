// The threads that all event loops of a process share.
#pragma once

#include "host/thread_pool.h"

namespace upwell {

// Each has up to one thread for each usable core. A forked child gets pools of its own.
// Checksums, codecs and copies.
ThreadPool& WorkThreads();
// Large transfers and their TLS, which must not queue behind a backlog of compression.
ThreadPool& TransferThreads();

}  // namespace upwell
