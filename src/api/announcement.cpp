// The public `Announcement`.
#include "api/handles.h"
#include "client/ahead/load_ahead.h"
#include "client/read/layout_read.h"
#include "grid/spec.h"

namespace upwell {

struct Announcement::State {
  // Belongs to the handle's I/O thread, which `array` keeps running.
  struct Told {
    std::shared_ptr<Array::State> array;
    std::optional<LoadAhead> loads = {};
  };

  explicit State(std::shared_ptr<Array::State> array) : told(new Told{std::move(array)}) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    Post([ended = told](Client& /*client*/) { delete ended; });
  }

  // A forked child lacks the thread, and must not withdraw what its parent announced.
  void Post(std::function<void(Client&)> work) const {
    if (made_by != ThisProcess()) return;
    const auto array = told->array;
    if (const auto thread = array->cluster->pool->Io(array->fetcher); thread.ok()) {
      (*thread)->Post(std::move(work));
    }
  }

  Told* const told;
  const std::uint64_t made_by = ThisProcess();
};

Announcement Array::Announce() const {
  return Announcement(std::make_shared<Announcement::State>(state_));
}

Status Announcement::Add(std::span<const Box> boxes) const {
  const Reader& reader = *state_->told->array->reader;
  std::vector<Box> added;
  for (const Box& box : boxes) {
    UPWELL_TRY(CheckWithinLargestShape(reader.layout(), box));
    if (box.cell_count() > 0 && !SuitsSecondLayout(reader, box)) added.push_back(box);
  }
  state_->Post([told = state_->told, layout = reader.array()->facts()->entry.layout,
                added = std::move(added)](Client& client) {
    if (!told->loads) told->loads.emplace(client, layout);
    told->loads->Add(added);
  });
  return {};
}

void Announcement::Pass(std::size_t count) const {
  state_->Post([told = state_->told, count](Client& /*client*/) {
    if (told->loads) told->loads->Pass(count);
  });
}

}  // namespace upwell
