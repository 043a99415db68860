// A table whose entries last as long as something refers to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <memory>

#include "grid/layout.h"

namespace upwell {

template <typename T>
using Ref = boost::intrusive_ptr<T>;

// `T` derives from `Registry<T>::Entry`. The registry must outlive every reference.
template <typename T>
class Registry {
  using Table = absl::flat_hash_map<ChunkKey, std::unique_ptr<T>>;

 public:
  class Entry {
   public:
    const ChunkKey& key() const { return key_; }

   private:
    friend Registry;
    friend void intrusive_ptr_add_ref(Entry* entry) { ++entry->refs_; }
    friend void intrusive_ptr_release(Entry* entry) {
      if (--entry->refs_ == 0) entry->table_->extract(entry->table_->find(entry->key_));
    }

    Table* table_ = nullptr;
    ChunkKey key_;
    std::uint32_t refs_ = 0;
  };

  Registry() = default;
  Registry(const Registry&) = delete;
  Registry& operator=(const Registry&) = delete;

  // Makes the entry if there is none.
  Ref<T> Get(const ChunkKey& key) {
    Table& table = TableOf(key);
    std::unique_ptr<T>& entry = table[key];
    if (entry == nullptr) {
      entry = std::make_unique<T>();
      entry->table_ = &table;
      entry->key_ = key;
    }
    return entry.get();
  }

  T* Find(const ChunkKey& key) {
    const Table& table = TableOf(key);
    const auto found = table.find(key);
    return found == table.end() ? nullptr : found->second.get();
  }

 private:
  Table& TableOf(const ChunkKey& key) {
    return tables_[(key.step + key.tile[0] + key.tile[1]) % tables_.size()];
  }

  std::array<Table, 251> tables_;  // One alone would pause the node as it grew.
};

}  // namespace upwell
