// Edits an index tree by copying the pages that change.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "tiers/archive/index_tree.h"
#include "tiers/archive/object_writer.h"

namespace upwell {

// An `Editor` says what the rows mean. It has the types `Row` and `Edit`, each with a `key`, and:
//
//   Merge(rows, edits)         a leaf's new rows
//   ShouldSweep(link)          whether to visit a subtree that has no edits
//   Summarize(rows or links)   the `Row::Summary` of a page
//
// Pages split when they overflow and vanish when they empty. Small ones are never joined, so a
// tree has no more pages than it once needed.
template <typename Editor>
class TreeRewrite {
 public:
  using Row = typename Editor::Row;
  using Edits = std::span<const typename Editor::Edit>;

  // Pages go to `out`, which the caller flushes at the end.
  TreeRewrite(IndexTree<Row> tree, Editor& editor, PageObjects& out, std::size_t page_rows)
      : tree_(tree), editor_(editor), out_(out), page_rows_(page_rows) {}

  // Call once, with both lists in order of key. The pages on the way to the keys in `renewed` are
  // written again even if they are the same. Gives whether the tree changed.
  Task<Result<bool>> Apply(Edits edits, std::span<const typename Row::Key> renewed) {
    renewed_ = renewed;
    UPWELL_CO_LET(top, co_await Rewrite(tree_.top(), edits));
    top_ = std::move(top);
    top_.changed |= !renewed.empty();
    while (top_.rows.size() > page_rows_ || top_.links.size() > page_links()) {
      UPWELL_CO_LET(links, co_await Store(top_));
      top_ = {.height = top_.height + 1, .links = std::move(links), .changed = top_.changed};
    }
    co_return top_.changed;
  }

  PageRef AppendTop() const {
    return top_.height == 0
               ? out_.first.AppendPage<Row>(top_.rows, 0, &out_.second)
               : out_.first.AppendPage<PageLink<Row>>(top_.links, top_.height, &out_.second);
  }

 private:
  // What stands in for one page. It may be too much for a page, or nothing.
  struct Contents {
    std::uint32_t height = 0;
    std::vector<Row> rows;
    std::vector<PageLink<Row>> links;
    bool changed = false;
  };

  std::size_t page_links() const { return std::max<std::size_t>(page_rows_ / 4, 4); }

  template <typename Record>
  static bool Differ(std::span<const Record> old, const std::vector<Record>& fresh) {
    return !std::ranges::equal(std::as_bytes(old), std::as_bytes(std::span(fresh)));
  }

  static const auto& FirstKey(const Row& row) { return row.key; }
  static const auto& FirstKey(const PageLink<Row>& link) { return link.first; }
  static const auto& LastKey(const Row& row) { return row.key; }
  static const auto& LastKey(const PageLink<Row>& link) { return link.last; }

  Task<Result<Contents>> Rewrite(PageRef ref, Edits edits) {
    UPWELL_CO_LET(page,
                  co_await tree_.Load(
                      ref, edits.empty() && ref.height == 0 ? Caching::kOnce : Caching::kKeep));
    Contents contents{.height = ref.height};
    if (ref.height == 0) {
      contents.rows = editor_.Merge(PageRecords<Row>(page), edits);
      contents.changed = Differ(PageRecords<Row>(page), contents.rows);
      co_return contents;
    }

    const std::span<const PageLink<Row>> links = PageRecords<PageLink<Row>>(page);
    std::vector<std::vector<PageLink<Row>>> replacements(links.size());
    auto start_of = [&](std::size_t i) {
      if (i == 0) return edits.begin();
      if (i == links.size()) return edits.end();
      return std::ranges::lower_bound(edits, links[i].first, {}, &Editor::Edit::key);
    };
    const std::size_t width = ref.height == 1 ? kPagesInFlight : 2;
    UPWELL_CO_TRY(co_await ForEach(links.size(), width, [&](std::size_t i) {
      return Replace(links[i], {start_of(i), start_of(i + 1)}, replacements[i]);
    }));
    for (const std::vector<PageLink<Row>>& some : replacements) {
      contents.links.insert(contents.links.end(), some.begin(), some.end());
    }
    contents.changed = Differ(links, contents.links);
    co_return contents;
  }

  Task<Status> Replace(PageLink<Row> link, Edits edits, std::vector<PageLink<Row>>& replacement) {
    replacement = {link};
    const auto key = std::ranges::lower_bound(renewed_, link.first);
    const bool renew = key != renewed_.end() && *key <= link.last;
    if (edits.empty() && !renew && !editor_.ShouldSweep(link)) co_return Status();
    const Result<Contents> contents = co_await Rewrite(link.page, edits);
    // A lost page must not stop the write-back of chunks that it has nothing to do with.
    if (edits.empty() && link.page.height == 0 && contents.code() == Code::kDataLoss) {
      co_return Status();
    }
    UPWELL_CO_TRY(contents);
    if (!contents->changed && !renew) {
      replacement.front().summary = contents->height == 0
                                        ? editor_.Summarize(std::span(contents->rows))
                                        : editor_.Summarize(std::span(contents->links));
      co_return Status();
    }
    Result<std::vector<PageLink<Row>>> links = co_await Store(*contents);
    if (links.ok()) replacement = std::move(*links);
    co_return links.status();
  }

  Task<Result<std::vector<PageLink<Row>>>> Store(const Contents& contents) {
    return contents.height == 0
               ? Store<Row>(contents.rows, 0, page_rows_)
               : Store<PageLink<Row>>(contents.links, contents.height, page_links());
  }

  // Cuts evenly. Filling pages to the brim would leave a sliver at each later insertion.
  template <typename Record>
  Task<Result<std::vector<PageLink<Row>>>> Store(std::span<const Record> records,
                                                 std::uint32_t height, std::size_t most) {
    std::vector<PageLink<Row>> links;
    while (!records.empty()) {
      std::size_t count = records.size() / ((records.size() + most - 1) / most);
      while (count < records.size() && FirstKey(records[count]) == LastKey(records[count - 1])) {
        ++count;
      }
      const std::span<const Record> page = records.first(count);
      links.push_back({.first = FirstKey(page.front()),
                       .last = LastKey(page.back()),
                       .page = out_.first.AppendPage(page, height, &out_.second),
                       .summary = editor_.Summarize(page)});
      records = records.subspan(count);
      if (out_.full()) UPWELL_CO_TRY(co_await out_.Flush());
      co_await Yield();
    }
    co_return links;
  }

  IndexTree<Row> tree_;
  Editor& editor_;
  PageObjects& out_;
  std::size_t page_rows_;
  std::span<const typename Row::Key> renewed_;
  Contents top_;
};

}  // namespace upwell
