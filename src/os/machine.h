// This machine's names and addresses.
#pragma once

#include <string>

#include "host/address.h"

namespace upwell {

std::string HostName();

// Whether `host` resolves to one of this machine's addresses.
bool IsThisMachine(const std::string& host);

// Whether `host` has IPv6 addresses and no others.
bool IsIpv6Only(const std::string& host);

// Whether it stands for all of this machine's interfaces.
bool IsWildcard(const Address& address);

// The same "host:port", with another port.
std::string WithPort(const std::string& address, int port);

}  // namespace upwell
