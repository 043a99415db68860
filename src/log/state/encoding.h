// Converts boxes and the catalog's entries to and from their messages.
#pragma once

#include "log/records/records.pb.h"
#include "log/state/catalog.h"
#include "upwell/box.h"

namespace upwell {

using Numbers = google::protobuf::RepeatedField<std::int64_t>;
using AttributeList = google::protobuf::RepeatedPtrField<pb::Attribute>;

void Encode(const Box& box, Numbers* out);
// Checks the count of numbers only. Follow it with `CheckBox` or `ArrayEntry::Admits`.
Result<Box> DecodeBox(const Numbers& numbers);

void Encode(const Attributes& attributes, AttributeList* out);
Attributes Decode(const AttributeList& list);

void Encode(const ArraySpec& spec, pb::Spec* out);
ArraySpec Decode(const pb::Spec& spec);

void Encode(const ArrayEntry& entry, pb::ArrayEntry* out);
// Takes whatever the log can make, or no node could load its state. So it checks only the form, and
// leaves the limits to the edits.
Result<ArrayEntry> Decode(const pb::ArrayEntry& entry);

// Tells a snapshot from any that a cluster takes after it is put back to a copy. It does not give
// the key away, and is never zero.
std::uint64_t SnapshotIdOf(std::uint64_t release_key);
void EncodeWithoutCopy(const std::string& name, const SnapshotEntry& snapshot, pb::Snapshot* out);

// Of all that is stored of each. A catalog's digest is the sum of its entries'.
std::uint64_t DigestOf(const ArrayEntry& entry);
std::uint64_t DigestOf(const std::string& group, const Attributes& attributes);
std::uint64_t DigestOf(const std::string& name, const SnapshotEntry& snapshot);
std::uint64_t DigestOf(const FormerEntry& former);

// For any message with `id_high` and `id_low`.
template <typename Message>
WriteId IdOf(const Message& message) {
  return {message.id_high(), message.id_low()};
}
template <typename Message>
void SetId(WriteId id, Message* message) {
  message->set_id_high(id.high);
  message->set_id_low(id.low);
}

}  // namespace upwell
