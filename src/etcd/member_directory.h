// What Upwell notes and keeps in the directory of an etcd member that is stopped.
#pragma once

#include <filesystem>
#include <string>

#include "upwell/result.h"

namespace upwell {

// These two keep the member's data in a new folder `aside-N`, which nothing ever deletes.
Status MoveAside(const std::filesystem::path& data_dir);
Status CopyAside(const std::filesystem::path& data_dir);

// Marks a member that may have no vote yet, so that no start counts on it for a quorum.
Status BeginReplacement(const std::filesystem::path& data_dir);
Status EndReplacement(const std::filesystem::path& data_dir);
bool IsBeingReplaced(const std::filesystem::path& data_dir);

// Marks a newcomer that may have a vote already. The others may then have no quorum without it.
Status MarkMayVote(const std::filesystem::path& data_dir);
void ForgetMayVote(const std::filesystem::path& data_dir);
bool MayVote(const std::filesystem::path& data_dir);

// Marks the member's data in a way that no copy of its files has.
Status MarkOriginal(const std::filesystem::path& data_dir);
bool IsOriginal(const std::filesystem::path& data_dir);

// The operator's word that the disk is not old. It holds for one start.
Status MarkTrusted(const std::filesystem::path& data_dir);
Status ForgetTrusted(const std::filesystem::path& data_dir);
bool IsTrusted(const std::filesystem::path& data_dir);

// Marks a member that has committed writes which the running ones lack. They would overwrite its
// log, so it must not start until they have all stopped.
Status MarkAhead(const std::filesystem::path& data_dir);
void ForgetAhead(const std::filesystem::path& data_dir);
bool IsAhead(const std::filesystem::path& data_dir);
std::string ExplainAhead(const std::filesystem::path& data_dir);

}  // namespace upwell
