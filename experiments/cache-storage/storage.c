// Compares one file for each segment with regions of one file. See journal/ssd-storage.md.
// Build: gcc -O2 -pthread -o storage storage.c    Run: storage EMPTY_DIRECTORY
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SEGMENT_COUNT = 224000, SEGMENT_BYTES = 16384, PAGE_BYTES = 4096, THREAD_COUNT = 16, BATCH_SIZE = 16,
       OPEN_FILE_COUNT = 16000, REWRITE_BYTES = 16 << 20, CHUNK_BYTES = 256 << 10, SAMPLE_COUNT = 10000 };
enum Layout { FILES, REOPENED_FILES, REGIONS, PUNCHED_REGIONS, IDLE };
static const char *LAYOUT_NAMES[] = {"files", "files opened for each read", "regions", "regions, freed", "no writes"};
static enum Layout layout;
static int region_file, open_files[OPEN_FILE_COUNT], is_writing;
static atomic_int is_stopped;
static _Alignas(PAGE_BYTES) char write_buffer[CHUNK_BYTES], read_buffer[CHUNK_BYTES];

#define CHECK(call) ({ long result = (call); if (result < 0) { perror(#call); exit(1); } result; })

static double get_seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int open_segment(long index, int flags) {
    char name[64];
    sprintf(name, "%040ld.rows", index);
    return CHECK(open(name, O_RDWR | O_DIRECT | O_NOATIME | flags, 0600));
}

// Writes each segment of this thread, or reads its header and directory.
static void *visit_segments(void *first_index) {
    for (long index = (long)first_index; index < SEGMENT_COUNT; index += THREAD_COUNT) {
        int file = layout == FILES ? open_segment(index, is_writing ? O_CREAT : 0) : region_file;
        long offset = layout == FILES ? 0 : index * SEGMENT_BYTES;
        if (is_writing) CHECK(pwrite(file, write_buffer, SEGMENT_BYTES, offset));
        for (int page = 0; page < 2 && !is_writing; page++) CHECK(pread(file, read_buffer, PAGE_BYTES, offset + page * 2 * PAGE_BYTES));
        if (layout == FILES) close(file);
    }
    return NULL;
}

static void measure_visit(const char *name) {
    pthread_t threads[THREAD_COUNT];
    double start = get_seconds(CLOCK_MONOTONIC);
    for (long index = 0; index < THREAD_COUNT; index++) pthread_create(&threads[index], NULL, visit_segments, (void *)index);
    for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
    printf("%s, %s: %.1f s\n", name, LAYOUT_NAMES[layout], get_seconds(CLOCK_MONOTONIC) - start);
}

static void measure_listing(void) {
    double start = get_seconds(CLOCK_MONOTONIC);
    DIR *directory = opendir(".");
    struct stat status;
    for (struct dirent *entry; (entry = readdir(directory));) CHECK(stat(entry->d_name, &status));
    closedir(directory);
    printf("listing: %.1f s\n", get_seconds(CLOCK_MONOTONIC) - start);
}

static void measure_read_cpu(aio_context_t context) {
    double start = get_seconds(CLOCK_THREAD_CPUTIME_ID);
    for (int batch = 0; batch < 5000; batch++) {
        struct iocb requests[BATCH_SIZE], *pointers[BATCH_SIZE];
        struct io_event events[BATCH_SIZE];
        for (int slot = 0; slot < BATCH_SIZE; slot++) {
            long index = random() % SEGMENT_COUNT;
            int file = layout == REGIONS ? region_file : layout == FILES ? open_files[index % OPEN_FILE_COUNT] : open_segment(index, 0);
            requests[slot] = (struct iocb){.aio_fildes = file, .aio_buf = (long)read_buffer + slot * PAGE_BYTES,
                                           .aio_nbytes = PAGE_BYTES, .aio_offset = layout == REGIONS ? index * SEGMENT_BYTES : 0};
            pointers[slot] = &requests[slot];
        }
        CHECK(syscall(SYS_io_submit, context, BATCH_SIZE, pointers));
        CHECK(syscall(SYS_io_getevents, context, BATCH_SIZE, BATCH_SIZE, events, NULL));
        for (int slot = 0; slot < BATCH_SIZE && layout == REOPENED_FILES; slot++) close(requests[slot].aio_fildes);
    }
    printf("read, %s: %.1f us of CPU\n", LAYOUT_NAMES[layout], (get_seconds(CLOCK_THREAD_CPUTIME_ID) - start) * 1e6 / 5000 / BATCH_SIZE);
}

// Replaces 16 MiB every half second, and frees the old bytes in steps.
static void *rewrite_segments(void *unused) {
    for (long count = 0; !is_stopped && layout != IDLE; count++) {
        double end = get_seconds(CLOCK_MONOTONIC) + 0.5;
        int file = layout == FILES ? CHECK(open(".", O_TMPFILE | O_RDWR | O_DIRECT, 0600)) : region_file;
        long start = layout == FILES ? 0 : count % 4 * REWRITE_BYTES;
        for (long offset = 0; offset < REWRITE_BYTES; offset += CHUNK_BYTES) CHECK(pwrite(file, write_buffer, CHUNK_BYTES, start + offset));
        for (long offset = REWRITE_BYTES; layout != REGIONS && (offset -= 2 * CHUNK_BYTES) >= 0; usleep(1000))
            CHECK(layout == FILES ? ftruncate(file, offset) : fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start + offset, 2 * CHUNK_BYTES));
        if (layout == FILES) close(file);
        while (get_seconds(CLOCK_MONOTONIC) < end) usleep(1000);
    }
    return unused;
}

static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void measure_latency(void) {
    static double latencies[SAMPLE_COUNT];
    pthread_t writer;
    is_stopped = 0;
    pthread_create(&writer, NULL, rewrite_segments, NULL);
    double start = get_seconds(CLOCK_MONOTONIC);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        double due = start + sample / 1000.0;
        long index = random() % SEGMENT_COUNT;
        while (get_seconds(CLOCK_MONOTONIC) < due) {}
        CHECK(layout == FILES ? pread(open_files[index % OPEN_FILE_COUNT], read_buffer, PAGE_BYTES, 0) : pread(region_file, read_buffer, PAGE_BYTES, index * SEGMENT_BYTES));
        latencies[sample] = (get_seconds(CLOCK_MONOTONIC) - due) * 1e3;
    }
    is_stopped = 1;
    pthread_join(writer, NULL);
    qsort(latencies, SAMPLE_COUNT, sizeof(double), compare_doubles);
    printf("latency beside rewrites, %s: p50 %.2f, p99 %.2f, p99.9 %.2f ms\n", LAYOUT_NAMES[layout], latencies[5000], latencies[9900], latencies[9990]);
}

int main(int count, char **arguments) {
    if (count != 2) return fputs("usage: storage EMPTY_DIRECTORY\n", stderr), 2;
    setlinebuf(stdout);
    CHECK(chdir(arguments[1]));
    memset(write_buffer, 7, CHUNK_BYTES);
    // The first run creates the data. Drop the page cache before the second, which measures it.
    is_writing = access("regions", F_OK) != 0;
    region_file = CHECK(open("regions", O_RDWR | O_CREAT | O_DIRECT, 0600));
    CHECK(fallocate(region_file, 0, 0, (long)SEGMENT_COUNT * SEGMENT_BYTES));
    if (!is_writing) measure_listing(), measure_listing();
    for (layout = FILES; layout <= REGIONS; layout += REGIONS) measure_visit(is_writing ? "creation" : "restart");
    if (is_writing) return 0;
    for (int index = 0; index < OPEN_FILE_COUNT; index++) open_files[index] = open_segment(index * 14, 0);
    aio_context_t context = 0;
    CHECK(syscall(SYS_io_setup, BATCH_SIZE, &context));
    for (int round = 0; round < 3; round++) {
        for (layout = FILES; layout <= REGIONS; layout++) measure_read_cpu(context);
        for (layout = FILES; layout <= IDLE; layout++) if (layout != REOPENED_FILES) measure_latency();
    }
}
