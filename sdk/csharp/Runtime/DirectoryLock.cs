using System;
using System.Collections.Generic;
using System.IO;

namespace Meterchain
{
    /// <summary>Excludes every other client, of this process or another, from a directory.</summary>
    internal sealed class DirectoryLock : IDisposable
    {
        /// <summary>On Mono, FileShare excludes only the same process. Other runtimes cannot lock a range on every system.</summary>
        private static readonly bool UsesRangeLock = Type.GetType("Mono.Runtime") is not null;

        /// <summary>A range lock ends when its process closes any descriptor of the file, so no second client may open that.</summary>
        private static readonly HashSet<string> LockedPaths = new();

        private readonly string _path;
        private FileStream? _file;

        /// <summary>Throws an <see cref="IOException"/> if another client has the lock.</summary>
        public DirectoryLock(string directory)
        {
            _path = Path.GetFullPath(Path.Combine(directory, "lock"));
            lock (LockedPaths)
            {
                if (LockedPaths.Contains(_path)) throw new IOException("another client of this process has it");
                _file = new FileStream(_path, FileMode.OpenOrCreate, FileAccess.Write, FileShare.None);
                LockedPaths.Add(_path);
            }
            try
            {
                if (UsesRangeLock) _file.Lock(0, 1);
            }
            catch
            {
                Dispose();
                throw;
            }
        }

        /// <summary>Throws an <see cref="IOException"/> if the lock has ended, because the application has read its file, and another client has it.</summary>
        public void RenewLock()
        {
            if (UsesRangeLock && Path.DirectorySeparatorChar == '/') _file!.Lock(0, 1);
        }

        public void Dispose()
        {
            lock (LockedPaths)
            {
                if (_file is null) return;
                _file.Dispose();
                _file = null;
                LockedPaths.Remove(_path);
            }
        }
    }
}
