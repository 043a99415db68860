// An ordered map whose copies share their entries.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <memory>
#include <utility>

#include "base/check.h"

namespace upwell {

// An AVL tree. A copy takes constant time, and a change copies only the shared nodes on its path.
// A change ends this map's iterators, but not those of its copies. Copies are changed on one
// thread. Another may read a copy that nobody changes.
template <typename Key, typename Value>
class PersistentMap {
  struct Node;
  using Link = std::shared_ptr<Node>;

 public:
  using value_type = std::pair<Key, Value>;

  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = PersistentMap::value_type;
    using difference_type = std::ptrdiff_t;
    using pointer = const value_type*;
    using reference = const value_type&;

    reference operator*() const { return ahead_.back()->entry; }
    pointer operator->() const { return &**this; }
    Iterator& operator++() {
      const Node* passed = ahead_.back();
      ahead_.pop_back();
      DescendLeft(passed->right.get());
      return *this;
    }
    Iterator operator++(int) {
      Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend PersistentMap;

    void DescendLeft(const Node* node) {
      for (; node != nullptr; node = node->left.get()) ahead_.push_back(node);
    }

    absl::InlinedVector<const Node*, 16> ahead_;  // Its later ancestors, then the present node.
  };

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator begin() const {
    Iterator first;
    first.DescendLeft(root_.get());
    return first;
  }
  Iterator end() const { return {}; }

  Iterator lower_bound(const Key& key) const {
    Iterator found;
    for (const Node* node = root_.get(); node != nullptr;) {
      const bool before = node->entry.first < key;
      if (!before) found.ahead_.push_back(node);
      node = (before ? node->right : node->left).get();
    }
    return found;
  }
  Iterator find(const Key& key) const {
    const Iterator found = lower_bound(key);
    return found != end() && found->first == key ? found : end();
  }
  // Null if there is none.
  const Value* Get(const Key& key) const {
    const Node* node = root_.get();
    while (node != nullptr && node->entry.first != key)
      node = (node->entry.first < key ? node->right : node->left).get();
    return node == nullptr ? nullptr : &node->entry.second;
  }
  // The entry with the greatest key below this one. Null if there is none.
  const value_type* Before(const Key& key) const {
    const value_type* found = nullptr;
    for (const Node* node = root_.get(); node != nullptr;) {
      const bool before = node->entry.first < key;
      if (before) found = &node->entry;
      node = (before ? node->right : node->left).get();
    }
    return found;
  }
  // How many keys are below this one.
  std::int64_t CountBefore(const Key& key) const {
    std::int64_t count = 0;
    for (const Node* node = root_.get(); node != nullptr;) {
      const bool before = node->entry.first < key;
      if (before) count += 1 + CountOf(node->left);
      node = (before ? node->right : node->left).get();
    }
    return count;
  }

  bool contains(const Key& key) const { return Get(key) != nullptr; }
  const Value& at(const Key& key) const {
    const Value* value = Get(key);
    UPWELL_CHECK(value != nullptr, "no such key");
    return *value;
  }

  // Calls `visit(key, value)` for each entry that `other` lacks, or has another value for. Between
  // copies, that takes time only for what has changed.
  template <typename Visit>
  void ForEachNotIn(const PersistentMap& other, Visit visit) const {
    if (root_ == other.root_) return;
    Iterator theirs = other.begin();
    for (Iterator mine = begin(); !mine.ahead_.empty();) {
      const bool has_more = !theirs.ahead_.empty();
      if (has_more && mine.ahead_.back() == theirs.ahead_.back()) {
        mine.ahead_.pop_back();  // They share all that is to its right too.
        theirs.ahead_.pop_back();
      } else if (has_more && theirs->first < mine->first) {
        ++theirs;
      } else {
        if (!has_more || *theirs != *mine) visit(mine->first, mine->second);
        ++mine;
      }
    }
  }

  void Set(Key key, Value value) { Insert(root_, {std::move(key), std::move(value)}); }
  // Requires the key. The value is this map's alone, until the map is next copied or changed.
  Value& Edit(const Key& key) {
    Node* node = &Own(root_);
    while (node->entry.first != key)
      node = &Own(node->entry.first < key ? node->right : node->left);
    return node->entry.second;
  }

  // The key must not lie within this map.
  void Erase(const Key& key) {
    if (!contains(key)) return;
    Remove(root_, key);
    --size_;
  }

 private:
  struct Node {
    value_type entry;
    Link left = nullptr;
    Link right = nullptr;
    int height = 1;
    int count = 1;  // With all below it.
  };
  using Side = Link Node::*;

  static int HeightOf(const Link& link) { return link ? link->height : 0; }
  static int CountOf(const Link& link) { return link ? link->count : 0; }
  static void Measure(Node& node) {
    node.count = 1 + CountOf(node.left) + CountOf(node.right);
    node.height = 1 + std::max(HeightOf(node.left), HeightOf(node.right));
  }

  // Requires that the node which holds the link is this map's alone.
  static Node& Own(Link& link) {
    if (link.use_count() > 1) link = std::make_shared<Node>(*link);
    return *link;
  }

  // Puts the child on that side in its parent's place.
  static void Lift(Link& link, Side side, Side other) {
    Link child = std::move(Own(link).*side);
    (*link).*side = std::move(Own(child).*other);
    Measure(*link);
    (*child).*other = std::move(link);
    Measure(*child);
    link = std::move(child);
  }

  static void Balance(Link& link) {
    Measure(*link);
    for (const auto& [tall, low] :
         {std::pair(&Node::left, &Node::right), std::pair(&Node::right, &Node::left)}) {
      Link& child = (*link).*tall;
      if (HeightOf(child) <= HeightOf((*link).*low) + 1) continue;
      if (HeightOf((*child).*low) > HeightOf((*child).*tall)) Lift(child, low, tall);
      return Lift(link, tall, low);
    }
  }

  // NOLINTBEGIN(misc-no-recursion): as deep as the tree, which is balanced.
  void Insert(Link& link, value_type&& entry) {
    if (!link) {
      link = std::make_shared<Node>(Node{std::move(entry)});
      ++size_;
    } else if (Node& node = Own(link); node.entry.first == entry.first) {
      node.entry.second = std::move(entry.second);
    } else {
      Insert(node.entry.first < entry.first ? node.right : node.left, std::move(entry));
      Balance(link);
    }
  }

  static void Remove(Link& link, const Key& key) {
    Node& node = Own(link);
    if (node.entry.first != key) {
      Remove(node.entry.first < key ? node.right : node.left, key);
    } else if (node.right) {
      node.entry = TakeFirst(node.right);
    } else {
      link = Link(node.left);
      return;
    }
    Balance(link);
  }

  static value_type TakeFirst(Link& link) {
    if (!link->left) return std::exchange(link, Link(link->right))->entry;
    value_type first = TakeFirst(Own(link).left);
    Balance(link);
    return first;
  }
  // NOLINTEND(misc-no-recursion)

  Link root_;
  std::size_t size_ = 0;
};

}  // namespace upwell
