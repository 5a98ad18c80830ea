// Measures bursts of direct reads, alone and beside the file operations of the SSD cache.
// Usage: cc -O2 -pthread roofline.c -o roofline && ./roofline EMPTY_DIRECTORY
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))
enum { FILE_COUNT = 1000, FILE_BYTES = 1 << 20, PAGE_BYTES = 4096, MAX_BURST_LENGTH = 256, FREED_BYTES = 128 << 20 };
enum method { RING, RING_REGISTERED, AIO };
enum operation { NONE, CREATE, CREATE_DELETE, OVERWRITE, FREE_MEMORY, SYNC, CREATE_SYNC };
static const char *METHOD_NAMES[] = {"io_uring", "registered", "aio"};
static const char *OPERATION_NAMES[] = {"none", "create", "create+delete", "overwrite", "free memory", "sync", "create+sync"};

static int files[FILE_COUNT], ring;
static char *buffers, *ring_memory, *write_buffer;
static struct io_uring_params parameters = {.flags = IORING_SETUP_COOP_TASKRUN};
static struct io_uring_sqe *entries;
static aio_context_t aio_context;
static atomic_bool is_running;

static double get_time_us(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int create_file(const char *prefix, int index, int byte_count) {
    char name[64];
    sprintf(name, "%s%d", prefix, index);
    int file = open(name, O_RDWR | O_CREAT | O_DIRECT | O_NOATIME, 0600);
    CHECK(pwrite(file, write_buffer, byte_count, 0) == byte_count);
    return file;
}

// Runs 200 file operations of 64 KiB a second, and about 2 syncs or frees of memory a second.
static void *run_operations(void *argument) {
    static int next_index, oldest_index;
    enum operation operation = (long)argument;
    for (int step = 0; is_running && operation != NONE; step++, usleep(5000)) {
        if (operation == OVERWRITE)
            CHECK(pwrite(files[step % FILE_COUNT], write_buffer, 65536, 0) == 65536);
        else if (operation == FREE_MEMORY && step % 100 == 0)
            munmap(mmap(NULL, FREED_BYTES, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), FREED_BYTES);
        else if (operation != SYNC && operation != FREE_MEMORY)
            close(create_file("new", next_index++, 65536));
        if (operation == CREATE_DELETE) {
            char name[64];
            sprintf(name, "new%d", oldest_index++);
            CHECK(unlink(name) == 0);
        }
        if (operation >= SYNC && step % 100 == 0) {
            int file = create_file("state", 0, PAGE_BYTES);
            CHECK(fsync(file) == 0);
            close(file);
        }
    }
    return NULL;
}

static _Atomic unsigned *get_ring_word(unsigned offset) { return (_Atomic unsigned *)(ring_memory + offset); }

static void read_burst(enum method method, int read_count, int byte_count) {
    static struct iocb requests[MAX_BURST_LENGTH], *pointers[MAX_BURST_LENGTH];
    static struct io_event events[MAX_BURST_LENGTH];
    for (int index = 0; index < read_count; index++) {
        int file_index = rand() % FILE_COUNT;
        unsigned long offset = rand() % (FILE_BYTES / PAGE_BYTES - 1) * PAGE_BYTES;
        unsigned long address = (unsigned long)buffers + index * 2 * PAGE_BYTES;
        if (method == AIO) {
            requests[index] = (struct iocb){
                .aio_fildes = files[file_index], .aio_buf = address, .aio_nbytes = byte_count, .aio_offset = offset};
            pointers[index] = &requests[index];
            continue;
        }
        unsigned slot = *get_ring_word(parameters.sq_off.tail) % MAX_BURST_LENGTH;
        int is_registered = method == RING_REGISTERED;
        entries[slot] = (struct io_uring_sqe){
            .opcode = is_registered ? IORING_OP_READ_FIXED : IORING_OP_READ,
            .fd = files[file_index], .addr = address, .len = byte_count, .off = offset};
        get_ring_word(parameters.sq_off.array)[slot] = slot;
        ++*get_ring_word(parameters.sq_off.tail);
    }
    if (method == AIO) {
        CHECK(syscall(SYS_io_submit, aio_context, read_count, pointers) == read_count);
        CHECK(syscall(SYS_io_getevents, aio_context, read_count, read_count, events, NULL) == read_count);
        for (int index = 0; index < read_count; index++) CHECK(events[index].res == byte_count);
        return;
    }
    CHECK(syscall(SYS_io_uring_enter, ring, read_count, read_count, IORING_ENTER_GETEVENTS, NULL, 0) == read_count);
    struct io_uring_cqe *completions = (void *)(ring_memory + parameters.cq_off.cqes);
    for (int index = 0; index < read_count; index++)
        CHECK(completions[(*get_ring_word(parameters.cq_off.head))++ % parameters.cq_entries].res == byte_count);
}

static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void measure_bursts(enum method method, int read_count, int byte_count, enum operation operation, int pause_us) {
    static double latencies_us[1 << 20];
    pthread_t thread;
    is_running = 1;
    pthread_create(&thread, NULL, run_operations, (void *)(long)operation);
    double start_us = get_time_us(CLOCK_MONOTONIC), start_cpu_us = get_time_us(CLOCK_THREAD_CPUTIME_ID);
    double duration_us = pause_us ? 5e6 : 1.5e6, stall_us = 0;
    int count = 0;
    for (double time_us; (time_us = get_time_us(CLOCK_MONOTONIC)) < start_us + duration_us; count++) {
        read_burst(method, read_count, byte_count);
        latencies_us[count] = get_time_us(CLOCK_MONOTONIC) - time_us;
        stall_us += latencies_us[count] > 3000 ? latencies_us[count] : 0;
        if (pause_us) usleep(pause_us);
    }
    double cpu_us = get_time_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_us;
    is_running = 0;
    pthread_join(thread, NULL);
    qsort(latencies_us, count, sizeof(double), compare_doubles);
    printf("%-10s %3d x %4d B beside %-13s %7.0f reads/s, %5.2f us CPU/read, burst p50 %5.0f p99 %5.0f max %6.0f us, "
           "%.2f%% of the time in bursts over 3 ms\n",
           METHOD_NAMES[method], read_count, byte_count, OPERATION_NAMES[operation],
           1e6 * count * read_count / duration_us, cpu_us / count / read_count, latencies_us[count / 2],
           latencies_us[count * 99 / 100], latencies_us[count - 1], 100 * stall_us / duration_us);
    fflush(stdout);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2 && chdir(arguments[1]) == 0);
    struct iovec vector = {aligned_alloc(2 << 20, 2 << 20), 2 << 20};
    buffers = memset(vector.iov_base, 0, vector.iov_len);
    write_buffer = aligned_alloc(PAGE_BYTES, FILE_BYTES);
    for (int index = 0; index < FILE_BYTES; index++) write_buffer[index] = rand();
    for (int index = 0; index < FILE_COUNT; index++) files[index] = create_file("data", index, FILE_BYTES);
    sync();
    CHECK((ring = syscall(SYS_io_uring_setup, MAX_BURST_LENGTH, &parameters)) >= 0);
    size_t ring_bytes = parameters.sq_off.array + MAX_BURST_LENGTH * sizeof(unsigned);
    ring_memory = mmap(NULL, ring_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    entries = mmap(NULL, MAX_BURST_LENGTH * sizeof *entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    CHECK(syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &vector, 1) == 0);
    CHECK(syscall(SYS_io_setup, MAX_BURST_LENGTH, &aio_context) == 0);
    int read_counts[] = {1, 4, 16, 53, 160};
    for (int method = RING; method <= AIO; method++)
        for (int index = 0; index < 5; index++) measure_bursts(method, read_counts[index], PAGE_BYTES, NONE, 0);
    measure_bursts(RING, 53, 1024, NONE, 0);
    measure_bursts(RING, 53, 8192, NONE, 0);
    measure_bursts(RING, 160, PAGE_BYTES, NONE, 15000);
    for (int operation = NONE; operation <= CREATE_SYNC; operation++) measure_bursts(RING, 53, PAGE_BYTES, operation, 1000);
}
