// This machine's names and addresses.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/time.h"
#include "host/address.h"

namespace upwell {

std::string HostName();

// Names this run of the kernel, and is the same in all of its containers. Empty if it is hidden.
std::string BootId();

// Whether that id may be this container's alone. LXC mounts a random one over the kernel's.
bool BootIdIsHidden();

// Whether this is a virtual machine, or the processor does not say.
bool MayBeVirtualMachine();

// Stays through reboots, but differs in a virtual machine's clone, unless the hypervisor has copied
// its addresses and its UUID too. Empty in most containers.
std::string HardwareId();

// The wall clock less the clock that counts from the boot.
Duration WallClockLead();

// Differs between any two places where the same port can be taken at one time. Empty if unknown.
std::string NetworkStackId();

bool Resolves(const std::string& host);
// Whether the name is known not to exist. It is not while no name server answers.
bool NameIsGone(const std::string& host);
bool ResolvesToLoopback(const std::string& host);

// Whether `host` resolves to one of this machine's addresses.
bool IsThisMachine(const std::string& host);

// Whether `host` has IPv6 addresses and no others.
bool IsIpv6Only(const std::string& host);

// What each network interface has carried so far, under names such as "lo:in" and "eth0:out".
std::map<std::string, std::int64_t> InterfaceBytes();

// Whether it stands for all of this machine's interfaces.
bool IsWildcard(const Address& address);

// The same "host:port", with another port.
std::string WithPort(const std::string& address, int port);

}  // namespace upwell
