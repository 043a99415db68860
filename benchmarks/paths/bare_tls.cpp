// What OpenSSL alone moves over loopback, with a thread at each end of each stream.
//
//   upwell_bare_tls CERTIFICATE KEY STREAMS SECONDS [send|receive CORES]
//
// Prints bytes a second. The named ends are confined to the last CORES processors. The streams use
// Upwell's cipher and large system calls, and each sends one buffer of 4 MiB over and over.
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <sched.h>
#include <sys/socket.h>

#include <atomic>
#include <chrono>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace upwell::paths {
namespace {

constexpr std::size_t kMessageBytes = 4 * kMiB;
constexpr long kSystemCallBytes = 256 * kKiB;
constexpr std::chrono::milliseconds kWarmUp(500);

std::atomic<std::int64_t> received_bytes = 0;

void Confine(int cores) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int cpu = 0; cores != 0 && CPU_COUNT(&allowed) > cores; ++cpu) CPU_CLR(cpu, &allowed);
  sched_setaffinity(0, sizeof allowed, &allowed);
}

[[noreturn]] void Send(SSL_CTX* context, int fd, int cores) {
  Confine(cores);
  SSL* ssl = SSL_new(context);
  BIO* buffer = BIO_new(BIO_f_buffer());
  BIO_set_write_buffer_size(buffer, kSystemCallBytes);
  SSL_set_bio(ssl, BIO_new_socket(fd, 0), BIO_push(buffer, BIO_new_socket(fd, 0)));
  UPWELL_CHECK(SSL_accept(ssl) == 1);
  const std::string message(kMessageBytes, 'x');
  while (true) UPWELL_CHECK(SSL_write(ssl, message.data(), kMessageBytes) > 0);
}

[[noreturn]] void Receive(SSL_CTX* context, int fd, int cores) {
  Confine(cores);
  SSL* ssl = SSL_new(context);
  SSL_set_fd(ssl, fd);
  SSL_set_read_ahead(ssl, 1);
  SSL_set_default_read_buffer_len(ssl, kSystemCallBytes);
  UPWELL_CHECK(SSL_connect(ssl) == 1);
  for (std::string message(kMessageBytes, 0);; received_bytes += kMessageBytes) {
    for (std::size_t done = 0, got = 0; done < kMessageBytes; done += got) {
      UPWELL_CHECK(SSL_read_ex(ssl, message.data() + done, kMessageBytes - done, &got) == 1);
    }
  }
}

double Run(const std::vector<std::string>& words) {
  UPWELL_CHECK(words.size() == 5 || words.size() == 7, "see the top of bare_tls.cpp");
  const auto cores_of = [&](const char* end) {
    return words.size() == 7 && words[5] == end ? std::stoi(words[6]) : 0;
  };
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  UPWELL_CHECK(SSL_CTX_use_certificate_chain_file(context, words[1].c_str()) == 1 &&
               SSL_CTX_use_PrivateKey_file(context, words[2].c_str(), SSL_FILETYPE_PEM) == 1);

  sockaddr_in place{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&place);
  socklen_t size = sizeof place;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  UPWELL_CHECK(bind(listener, address, size) == 0 && listen(listener, 1) == 0 &&
               getsockname(listener, address, &size) == 0);
  for (int stream = 0; stream < std::stoi(words[3]); ++stream) {
    const int near = socket(AF_INET, SOCK_STREAM, 0);
    UPWELL_CHECK(connect(near, address, size) == 0);
    std::thread(Send, context, accept(listener, nullptr, nullptr), cores_of("send")).detach();
    std::thread(Receive, context, near, cores_of("receive")).detach();
  }

  std::this_thread::sleep_for(kWarmUp);
  const auto began = std::chrono::steady_clock::now();
  const std::int64_t before = received_bytes;
  std::this_thread::sleep_for(std::chrono::seconds(std::stoi(words[4])));
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  return static_cast<double>(received_bytes - before) / took.count();
}

}  // namespace
}  // namespace upwell::paths

int main(int argc, char** argv) {
  std::cout << upwell::paths::Run({argv, argv + argc}) << std::endl;
  std::_Exit(0);  // The streams never end.
}
