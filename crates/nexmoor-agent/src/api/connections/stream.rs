//! A TCP stream that reports when its bytes have arrived, and since when it has been waiting for its client to read.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::arrival::{Arrival, receive_bytes};
use crate::client_socket::ClientSocket;

pub(super) struct MonitoredStream {
    pub socket: ClientSocket,
    /// When the pending write first found the send buffer full. Any progress clears it.
    pub stall_time: watch::Sender<Option<Instant>>,
    /// The arrival of the latest bytes that were read.
    pub arrival: watch::Sender<Arrival>,
}

impl AsyncRead for MonitoredStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.socket.lock_stream();
        loop {
            ready!(stream.poll_read_ready(context))?;
            match stream.try_io(Interest::READABLE, || receive_bytes(&*stream, buffer.initialize_unfilled()))
            {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    let (byte_count, arrival) = result?;
                    buffer.advance(byte_count);
                    self.arrival.send_replace(arrival);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for MonitoredStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut *self.socket.lock_stream()).poll_write_vectored(context, slices);
        self.stall_time
            .send_modify(|time| *time = result.is_pending().then(|| time.unwrap_or_else(Instant::now)));
        result
    }

    /// Without vectored writes, hyper copies each response body.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock_stream()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock_stream()).poll_shutdown(context)
    }
}
