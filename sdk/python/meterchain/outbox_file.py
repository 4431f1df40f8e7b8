"""The SQLite file of an outbox, which one client of one process owns at a time."""

import os
import sqlite3
import sys
import threading
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from io import FileIO

from .errors import MeterchainError

if sys.platform != "win32":
    import fcntl

# A chain id and the bytes of a signed transaction.
Record = tuple[str, bytes]


class OutboxFile:
    """A second owner would resend transactions that this one reports as refused.

    A child process must neither use nor close an inherited SQLite connection, so none is open
    during a fork. After one, an unused file belongs to the first process that uses it.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = os.path.realpath(path)
        self._new_records: list[Record] | None = None
        self._mutex = threading.RLock()
        self._process_id = os.getpid()
        self._lock_file: FileIO | None = None
        self._database: sqlite3.Connection | None = None
        self._is_owned = self._is_used = self._is_closed = False
        with _fork_mutex:
            _files.add(self)
        with self._use_database():
            self._is_used = False

    def take_new_records(self) -> list[Record] | None:
        """Returns all stored records, once after each time that this process becomes the owner."""
        with nullcontext() if self._is_closed else self._use_database():
            records, self._new_records = self._new_records, None
            return records

    def execute_statement(self, statement: str, *values: object) -> None:
        with self._use_database() as database:
            database.execute(statement, values)

    def close(self) -> None:
        with self._mutex:
            self._is_closed = True
            if self._process_id == os.getpid():
                self._close_database()
                self._release_lock()

    def prepare_fork(self) -> None:
        self._mutex.acquire()
        self._close_database()
        if not self._is_used:
            self._release_lock()

    def finish_fork(self) -> None:
        if self._process_id != os.getpid():
            # Closing this copy of the descriptor leaves the parent's lock intact.
            self._release_lock()
            self._process_id, self._is_used = os.getpid(), False
        self._mutex.release()

    @contextmanager
    def _use_database(self) -> Iterator[sqlite3.Connection]:
        with self._mutex:
            try:
                if self._is_closed:
                    raise OSError("the client is closed")
                if self._process_id != os.getpid():
                    raise OSError(f"it belongs to process {self._process_id}")
                self._database, self._is_used = self._database or self._open_database(), True
                yield self._database
            except (OSError, sqlite3.Error) as cause:
                message = f"cannot use {self._path}: {cause}"
                raise MeterchainError("storage_failed", message) from cause

    def _open_database(self) -> sqlite3.Connection:
        database = None
        try:
            if not self._is_owned:
                self._acquire_lock()
            database = sqlite3.connect(
                self._path, timeout=0, isolation_level=None, check_same_thread=False
            )
            database.executescript(
                """PRAGMA locking_mode = EXCLUSIVE;
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                CREATE TABLE IF NOT EXISTS transactions
                    (chain_id TEXT, id TEXT, data BLOB, PRIMARY KEY (chain_id, id));"""
            )
            if not self._is_owned:
                query = "SELECT chain_id, data FROM transactions"
                self._new_records = database.execute(query).fetchall()
        except BaseException:
            if database:
                database.close()
            if not self._is_owned:
                self._release_lock()
            raise
        self._is_owned = True
        return database

    def _acquire_lock(self) -> None:
        # SQLite's own lock ends when the process closes any descriptor of the file.
        if sys.platform != "win32":
            self._lock_file = FileIO(f"{self._path}.lock", "a")
            try:
                fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise OSError("another client has it") from None

    def _release_lock(self) -> None:
        if self._lock_file:
            self._lock_file.close()
        self._lock_file, self._is_owned = None, False

    def _close_database(self) -> None:
        if self._database:
            self._database.close()
        self._database = None


def may_be_written(error: MeterchainError) -> bool:
    """Returns whether SQLite may recover the write that has failed, as after a failed sync."""
    return str(getattr(error.__cause__, "sqlite_errorname", "")).startswith("SQLITE_IOERR")


_files = weakref.WeakSet[OutboxFile]()
_forking_files: list[OutboxFile] = []
_fork_mutex = threading.Lock()


def _prepare_fork() -> None:
    _fork_mutex.acquire()
    _forking_files[:] = _files
    for file in _forking_files:
        file.prepare_fork()


def _finish_fork() -> None:
    while _forking_files:
        _forking_files.pop().finish_fork()
    _fork_mutex.release()


if sys.platform != "win32":
    os.register_at_fork(
        before=_prepare_fork, after_in_parent=_finish_fork, after_in_child=_finish_fork
    )
