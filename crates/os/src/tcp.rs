//! What the system knows of a TCP connection.

/// How many packets a connection has had to send again. Only Linux is asked, so elsewhere there are none.
#[cfg(target_os = "linux")]
pub fn resent_packets(socket: &impl std::os::fd::AsFd) -> u32 {
    use std::os::fd::AsRawFd;

    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeros is a valid `tcp_info`, and the kernel writes no more than `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            place,
            &mut length,
        );
        info.tcpi_total_retrans
    }
}

/// How many packets a connection has had to send again. Only Linux is asked, so elsewhere there are none.
#[cfg(not(target_os = "linux"))]
pub fn resent_packets<T>(_socket: &T) -> u32 {
    0
}
