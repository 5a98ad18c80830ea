/* For LD_PRELOAD: gives each IPv4 socket the mark SOCKET_MARK, so that a firewall rule can select one process. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    int descriptor = syscall(SYS_socket, domain, type, protocol);
    if (descriptor >= 0 && domain == AF_INET) {
        int mark = atoi(getenv("SOCKET_MARK"));
        if (setsockopt(descriptor, SOL_SOCKET, SO_MARK, &mark, sizeof mark) != 0) {
            abort();
        }
    }
    return descriptor;
}
