#include "client/read/attest.h"

#include "client/read/routing.h"
#include "wire/ahead_methods.h"

namespace upwell {

Task<Attestation> AttestationIn(Client& client, const pb::ReadResponse& response,
                                std::shared_ptr<const Panel> known) {
  if (response.has_card())
    known = client.view().NotePanel(co_await client.notaries().Find(response.card()));
  if (known && known->card.id() == response.panel()) {
    client.notaries().Retry(known);
  } else {
    known.reset();
  }
  co_return Attestation{std::move(known), Version{response.hi()}, response.settled_steps(),
                        response.breadth()};
}

Task<Attestation> Attest(Client& client, const Reader& reader, const Box& box) {
  const auto routes = client.view().routes();
  const Layout& layout = reader.layout();
  const std::optional<NodeId> node =
      ChooseNode(*routes, layout.ShardOf(Cuts(layout, box).ChunkAt(0)));
  if (!node) co_return Attestation{};
  const auto ask = [&]() -> Task<Attestation> {
    const std::shared_ptr<const Panel> known = client.view().panel();
    pb::ReadRequest request;
    request.set_array(Raw(reader.array_id()));
    request.set_known_panel(known ? known->card.id() : 0);
    const auto reply = co_await client.caller().Call<AttestMethod>(
        routes->map->Find(*node)->address(), request, kNever);
    if (!reply.ok()) co_return Attestation{};
    co_return co_await AttestationIn(client, reply->message, known);
  };
  co_return (co_await Within(Now() + client.view().holders().Patience(), ask()))
      .value_or(Attestation{});
}

}  // namespace upwell
