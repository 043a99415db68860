#include "client/history/revert.h"

#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/tickets.h"
#include "client/write/write.h"
#include "grid/cuts.h"
#include "grid/reference.h"
#include "log/encoding.h"
#include "log/revert.h"
#include "wire/history_methods.h"

namespace upwell {
namespace {

// One try: reads the plan's cells from the moment, and commits them with the edit.
class RevertAttempt {
 public:
  RevertAttempt(Client& client, const SnapshotInfo& moment) : client_(client), moment_(moment) {}

  Task<Result<Version>> Run(const std::string& name, bool* in_doubt) {
    pb::HistoryRequest request;
    request.set_name(name);
    request.set_revert_to(moment_.name);
    UPWELL_CO_LET(plan, co_await AskAnyNode<HistoryMethod>(client_, request, "plan the revert"));
    if (IsAnother(moment_, moment_.version, plan.moment_id())) co_return Released(moment_);
    for (const pb::Part& copy : plan.copies()) UPWELL_CO_TRY(co_await Copy(copy));
    if (!tickets_.empty()) UPWELL_CO_TRY(co_await EndPart());
    pb::HistoryEdit& edit = *part_.message.add_edits()->mutable_history();
    edit.set_name(name);
    edit.mutable_revert()->set_moment(moment_.name);
    edit.mutable_revert()->set_plan(plan.plan());
    UPWELL_CO_TRY(AddTickets(client_, tickets_, part_.message));
    CutParts(part_);
    co_return co_await CarryOut(client_, part_, Goal::kCommit, in_doubt);
  }

 private:
  Task<Status> Copy(const pb::Part& copy) {
    if (!reader_ || reader_->array_id() != ArrayId{copy.array()}) {
      UPWELL_CO_LET(reader, co_await OpenArray(client_, ArrayId{copy.array()}, moment_));
      reader_ = reader;
      // A ticket is completed by the array's grid, which the present lacks if it was deleted.
      known_.push_back(client_.view().NoteArray(reader->array()->facts()->entry, Version{}));
    }
    const std::shared_ptr<const Layout> layout = reader_->array()->layout();
    UPWELL_CO_LET(whole, DecodeBox(copy.box()));
    for (const Box& box : CutForParts(*layout, whole)) {
      const std::int64_t bytes = BytesOf(*layout, box);
      const std::int64_t chunks = Cuts(*layout, box).size();
      if (part_bytes_ + bytes > kRevertPartBytes || part_chunks_ + chunks > kRevertPartChunks)
        UPWELL_CO_TRY(co_await EndPart());
      const Bytes cells = part_.copies.emplace_back(Bytes::Allocate(bytes));
      UPWELL_CO_TRY(co_await Read(client_, *reader_, std::span(&box, 1),
                                  std::span(cells.mutable_data(), cells.size())));
      part_.parts.push_back({.layout = layout, .box = box, .cells = cells.mutable_data()});
      pb::Part& encoded = *part_.message.add_parts();
      encoded.set_array(copy.array());
      Encode(box, encoded.mutable_box());
      part_bytes_ += bytes;
      part_chunks_ += chunks;
    }
    co_return Status();
  }

  Task<Status> EndPart() {
    CutParts(part_);
    UPWELL_CO_TRY(co_await CarryOut(client_, part_, Goal::kPrepare));
    tickets_.push_back(MakeTicket(client_, std::exchange(part_, {}).message));
    part_bytes_ = part_chunks_ = 0;
    if (Now() < hold_again_) co_return Status();
    UPWELL_CO_LET(again, co_await HoldParts(client_, Now() - began_));
    hold_again_ = Now() + again;
    co_return Status();
  }

  Client& client_;
  const SnapshotInfo& moment_;
  const MonotonicTime began_ = Now();
  MonotonicTime hold_again_ = began_;
  std::shared_ptr<Reader> reader_;
  std::vector<std::shared_ptr<KnownArray>> known_;
  PlannedChange part_;
  std::int64_t part_bytes_ = 0;
  std::int64_t part_chunks_ = 0;
  std::vector<std::string> tickets_;
};

}  // namespace

Task<Result<Version>> Revert(Client& client, std::string name, SnapshotInfo moment,
                             bool* in_doubt) {
  UPWELL_CO_TRY(CheckNameOrReference(name));
  for (const Retry patience(client);;) {
    RevertAttempt attempt(client, moment);
    const Result<Version> outcome = co_await attempt.Run(name, in_doubt);
    if (outcome.code() != Code::kShapeChanged) co_return outcome;
    if (patience.expired()) co_return Status(Code::kUnavailable, outcome.status().message());
  }
}

}  // namespace upwell
