#include "host/linux_memory_sharing.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/status.h"
#include "host/posix.h"

namespace upwell {
namespace {

using Nonce = std::array<std::uint64_t, 2>;

// Never leaves the machine, so it travels as it is.
struct Ticket {
  std::int32_t pid = 0;
  std::int32_t fd = 0;
  std::uint64_t board_bytes = 0;  // In whole pages. The inbox follows.
  std::uint64_t inbox_bytes = 0;
  // A process id comes round again, so each copy also fetches this and compares it.
  std::uint64_t nonce_address = 0;
  Nonce nonce{};
};

struct Unmap {
  void operator()(std::byte* start) const { munmap(start, size_bytes); }
  std::size_t size_bytes = 0;
};
using Mapping = std::unique_ptr<std::byte, Unmap>;

Result<Mapping> MapPages(const Fd& file, const Ticket& ticket, SharedPages& pages) {
  const std::size_t size = ticket.board_bytes + ticket.inbox_bytes;
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return SystemError(Code::kUnavailable, "map shared memory");
  const std::span all(static_cast<std::byte*>(start), size);
  pages = {all.first(ticket.board_bytes), all.subspan(ticket.board_bytes)};
  return Mapping(all.data(), Unmap{size});
}

void* AsPointer(std::uint64_t address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

struct LinuxOffer final : MemoryOffer {
  // The nonce goes first, while the descriptor is still the offer's.
  ~LinuxOffer() override { explicit_bzero(&own, sizeof own); }

  Ticket own;
  Fd file;
  Mapping mapping;
};

struct LinuxForeignMemory final : ForeignMemory {
  MonotonicTime Now() const override { return BootTime(); }

  bool Copy(std::span<const Span> spans, std::byte* out) const override {
    absl::InlinedVector<iovec, 64> theirs;
    std::size_t size = 0;
    for (const Span& span : spans) {
      theirs.push_back({AsPointer(span.address), span.size_bytes});
      size += span.size_bytes;
    }
    Nonce nonce{};
    theirs.push_back({AsPointer(ticket.nonce_address), sizeof nonce});
    const std::array<iovec, 2> ours{{{out, size}, {nonce.data(), sizeof nonce}}};
    const ssize_t copied =
        process_vm_readv(ticket.pid, ours.data(), ours.size(), theirs.data(), theirs.size(), 0);
    return std::cmp_equal(copied, size + sizeof nonce) && nonce == ticket.nonce;
  }

  Ticket ticket;
  Mapping mapping;
};

// Within it, process ids and CLOCK_BOOTTIME mean the same to all.
std::string FindPlace() {
  const auto boot = ReadWholeFile("/proc/sys/kernel/random/boot_id");
  if (!boot.ok()) return {};
  std::error_code kernel_lacks_it;
  const auto space = [&](const char* link) {
    return std::filesystem::read_symlink(link, kernel_lacks_it).string();
  };
  return fmt::format("{} {} {} {}", *boot, space("/proc/self/ns/pid"), space("/proc/self/ns/time"),
                     geteuid());
}

std::uint64_t WholePages(std::size_t bytes) {
  const auto page = static_cast<std::size_t>(getpagesize());
  return (bytes + page - 1) / page * page;
}

class Sharing final : public MemorySharing {
 public:
  const std::string& place() const override { return place_; }

  Result<std::unique_ptr<MemoryOffer>> Offer(std::size_t board_bytes,
                                             std::size_t inbox_bytes) override {
    auto offer = std::make_unique<LinuxOffer>();
    offer->file = Fd(memfd_create("upwell-window", MFD_CLOEXEC));
    Ticket& ticket = offer->own;
    ticket = {.pid = getpid(),
              .fd = offer->file.get(),
              .board_bytes = WholePages(board_bytes),
              .inbox_bytes = WholePages(inbox_bytes),
              .nonce_address = reinterpret_cast<std::uintptr_t>(&ticket.nonce)};
    if (!offer->file.valid() || getentropy(&ticket.nonce, sizeof ticket.nonce) != 0 ||
        ftruncate(ticket.fd, static_cast<off_t>(ticket.board_bytes + ticket.inbox_bytes)) != 0) {
      return SystemError(Code::kUnavailable, "create shared memory");
    }
    auto mapping = MapPages(offer->file, ticket, offer->pages);
    UPWELL_TRY(mapping);
    offer->mapping = *std::move(mapping);
    offer->ticket.assign(reinterpret_cast<const char*>(&ticket), sizeof ticket);
    return {std::move(offer)};
  }

  Result<std::unique_ptr<ForeignMemory>> Open(const std::string& text) override {
    auto memory = std::make_unique<LinuxForeignMemory>();
    Ticket& ticket = memory->ticket;
    if (text.size() != sizeof ticket) return Error(Code::kInvalidArgument, "malformed ticket");
    std::memcpy(&ticket, text.data(), sizeof ticket);
    // Before, so as to open no stranger's file. And after, since descriptors come round again.
    const auto stands = [&] { return memory->Copy({}, nullptr); };
    const Status barred = Error(Code::kPermissionDenied, "cannot read process {}", ticket.pid);
    if (!stands()) return barred;
    const auto file = OpenFile(fmt::format("/proc/{}/fd/{}", ticket.pid, ticket.fd), O_RDWR);
    UPWELL_TRY(file);
    if (!stands()) return barred;
    auto mapping = MapPages(*file, ticket, memory->pages);
    UPWELL_TRY(mapping);
    memory->mapping = *std::move(mapping);
    mprotect(memory->mapping.get(), ticket.board_bytes, PROT_READ);
    return {std::move(memory)};
  }

 private:
  const std::string place_ = FindPlace();
};

// Made before any fork, and never destroyed: I/O threads run on while the process exits.
Sharing& sharing = *new Sharing();

}  // namespace

MemorySharing& LinuxMemorySharing() { return sharing; }

}  // namespace upwell
