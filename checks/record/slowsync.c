// slowsync FILE PROGRAM...: each fsync of PROGRAM takes as many ms as FILE says now; -1 fails it with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int listener;
static char *delay_file;

static int delay_ms(void) {
	int ms = 0;
	FILE *file = fopen(delay_file, "r");
	if (file) {
		if (fscanf(file, "%d", &ms) != 1)
			ms = 0;
		fclose(file);
	}
	return ms;
}

static void *serve(void *argument) {
	struct seccomp_notif *call = argument;
	int ms;
	for (int waited = 0; waited < (ms = delay_ms()); waited += 10)
		usleep(10000);
	struct seccomp_notif_resp answer = {.id = call->id, .error = ms < 0 ? -EIO : 0, .flags = ms < 0 ? 0 : SECCOMP_USER_NOTIF_FLAG_CONTINUE};
	ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
	free(call);
	return NULL;
}

int main(int argc, char **argv) {
	delay_file = argv[1];
	struct sock_filter filter[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
		BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fsync, 2, 0),
		BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fdatasync, 1, 0),
		BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
		BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
	};
	struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
	prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
	listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, &program);
	if (listener < 0) {
		perror("seccomp");
		return 1;
	}
	int parent = syscall(SYS_pidfd_open, getpid(), 0);
	if (fork()) { // the parent becomes the program, so that signals reach it
		execv(argv[2], argv + 2);
		perror("exec");
		return 1;
	}
	for (;;) {
		struct pollfd watched[] = {{listener, POLLIN}, {parent, POLLIN}};
		poll(watched, 2, -1);
		if (watched[1].revents)
			return 0;
		struct seccomp_notif *call = calloc(1, sizeof *call);
		pthread_t thread;
		if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, call))
			free(call);
		else if (delay_ms() <= 0)
			serve(call);
		else if (pthread_create(&thread, NULL, serve, call) == 0)
			pthread_detach(thread);
	}
}
