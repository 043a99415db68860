// Keeps a process from exiting or forking while another of its threads is inside OpenSSL.
#pragma once

namespace upwell {

// OpenSSL frees its tables in an exit handler, while our threads and the program's may still run.
// Loading Upwell asks it not to, but another library, such as Python's `ssl`, may have started it
// first. So whatever a client calls in OpenSSL, it calls while one of these exists. An exit waits
// for those that exist, and any other thread that then makes one sleeps until the process is gone.
//
// A fork waits for them too, and holds new ones up meanwhile. Otherwise the child could inherit one
// of OpenSSL's locks from a thread that it lacks.
//
// They may nest. None may last across a wait, or a coroutine's suspension.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();
};

// A deleter for OpenSSL's objects.
template <typename T, void (*Free)(T*)>
void FreeInOpenSsl(T* object) {
  const OpenSslUse use;
  Free(object);
}

}  // namespace upwell
