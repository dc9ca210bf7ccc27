// Preloaded into a node, this gives it the disk and network faults that the file $LOCKSTEP_FAULT_FILE names. That file has
// three 32-bit integers, which faults.py writes. Only the process's own files and sockets are affected, so it needs no privilege.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#define POLL_MICROS 5000
#define SOCKET_POLL_MICROS 20000

struct faults {
  int32_t is_disk_hung;
  int32_t sync_delay_micros;
  int32_t loss_percent;
};

static const volatile struct faults *faults;

static int sync_with_faults(const char *name, int descriptor) {
  while (faults && faults->is_disk_hung) usleep(POLL_MICROS);
  if (faults && faults->sync_delay_micros) usleep(faults->sync_delay_micros);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(descriptor);
}

int fsync(int descriptor) { return sync_with_faults("fsync", descriptor); }

int fdatasync(int descriptor) { return sync_with_faults("fdatasync", descriptor); }

// Makes a network socket drop that share of its incoming packets, and ignores other descriptors.
static void filter_socket(int descriptor, int loss_percent) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, 100),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, loss_percent, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  struct sock_fprog program = {sizeof code / sizeof *code, code};
  int domain = 0;
  socklen_t length = sizeof domain;
  if (getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &length) == 0 && (domain == AF_INET || domain == AF_INET6)) {
    setsockopt(descriptor, SOL_SOCKET, loss_percent ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &program, sizeof program);
  }
}

static void filter_sockets(int loss_percent) {
  DIR *directory = opendir("/proc/self/fd");
  for (struct dirent *entry; directory && (entry = readdir(directory));) filter_socket(atoi(entry->d_name), loss_percent);
  if (directory) closedir(directory);
}

// An accepted socket inherits the filter of its listener. One that the node dials during a fault must get it at once.
int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
  if (faults && faults->loss_percent) filter_socket(descriptor, faults->loss_percent);
  return ((int (*)(int, const struct sockaddr *, socklen_t))dlsym(RTLD_NEXT, "connect"))(descriptor, address, length);
}

static void *follow_loss(void *unused) {
  for (int loss_percent = 0;; usleep(SOCKET_POLL_MICROS)) {
    if (faults->loss_percent != loss_percent) filter_sockets(loss_percent = faults->loss_percent);
  }
  return unused;
}

__attribute__((constructor)) static void map_fault_file(void) {
  const char *path = getenv("LOCKSTEP_FAULT_FILE");
  int descriptor = path ? open(path, O_RDONLY) : -1;
  if (descriptor >= 0) {
    void *mapping = mmap(NULL, sizeof(struct faults), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
    pthread_t thread;
    if (mapping != MAP_FAILED) {
      faults = mapping;
      pthread_create(&thread, NULL, follow_loss, NULL);
    }
  }
}
