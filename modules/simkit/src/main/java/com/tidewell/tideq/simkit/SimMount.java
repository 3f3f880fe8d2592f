package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimDisk}. */
final class SimMount implements Disk {
  private final SimDisk disk;
  private final SimProcess process;

  SimMount(SimDisk disk, SimProcess process) {
    this.disk = disk;
    this.process = process;
  }

  @Override
  public Loop newWorker(String name) {
    return new SimWorker(disk, process);
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public List<String> list(String directory) {
    return disk.directory().under(directory);
  }

  @Override
  public @Nullable DiskFile openToRead(String name) {
    var file = disk.directory().files().get(name);
    return file == null ? null : open(name, file);
  }

  @Override
  public DiskFile openToWrite(String name, boolean aligned) {
    if (!disk.directory().files().containsKey(name)) {
      step();
      disk.directory().put(name, new SimFile(disk.newInode()));
    }
    return open(name, disk.directory().get(name));
  }

  private DiskFile open(String name, SimFile file) {
    if (file.failsToOpen) throw new UncheckedIOException(new IOException(name + " will not open"));
    return new OpenFile(file);
  }

  @Override
  public void rename(String from, String to) {
    step();
    disk.directory().rename(from, to);
  }

  @Override
  public void delete(String name) {
    step();
    disk.directory().delete(name);
  }

  @Override
  public void syncDirectory(String directory) {
    step();
    disk.directory().sync();
  }

  @Override
  public void setAside(String name) {
    step();
    if (name.equals(PageDatabase.DIRECTORY)) disk.removePages();
    for (var file : disk.directory().under(name)) {
      disk.directory().rename(file, "damaged/" + disk.steps() + "-" + file);
    }
    disk.directory().sync();
  }

  @Override
  public List<String> setAsideFiles() {
    return disk.directory().under("damaged");
  }

  @Override
  public String fingerprint(String name) {
    return Long.toString(disk.directory().get(name).inode());
  }

  @Override
  public Mark mark() {
    return disk.mark();
  }

  @Override
  public boolean hasPages() {
    return disk.hasPages();
  }

  @Override
  public PageDatabase openPages() {
    return disk.pages()
        .open(() -> {
          disk.beforePagesChange();
          step();
          if (freeBytes() == 0) throw noSpace();
        });
  }

  @Override
  public void deletePages() {
    step();
    disk.removePages();
  }

  @Override
  public long totalBytes() {
    return disk.capacityBytes();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  /** Ends the whole process, since its workers cannot be told from its other loops. */
  @Override
  public void close() {
    process.kill();
  }

  private static NoSpaceException noSpace() {
    return new NoSpaceException("no space left on the simulated disk", null);
  }

  private void step() {
    if (!process.isAlive()) throw new SimDisk.Crashed();
    disk.step();
  }

  private final class OpenFile implements DiskFile {
    private final SimFile file;

    OpenFile(SimFile file) {
      this.file = file;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public long writtenWallMillis() {
      return file.writtenWallMillis;
    }

    @Override
    public void resize(long bytes) {
      step();
      file.resize(Math.toIntExact(bytes));
    }

    @Override
    public void allocate(long bytes) {
      step();
      if (bytes - file.takenBytes() > freeBytes()) throw noSpace();
      file.allocate(Math.toIntExact(bytes));
    }

    @Override
    public Bytes read(long position, int bytes) {
      return file.read(position, bytes);
    }

    @Override
    public void write(long position, ByteBuffer data) {
      step();
      file.writtenWallMillis = process.wallMillis();
      long growth = position + data.remaining() - file.takenBytes();
      if (growth > freeBytes()) {
        int fitting = (int) Math.max(0, data.remaining() - (growth - freeBytes()));
        if (fitting > 0) file.write(Math.toIntExact(position), data.slice().limit(fitting));
        throw noSpace();
      }
      file.write(Math.toIntExact(position), data);
    }

    @Override
    public void sync() {
      step();
      disk.checkSync();
      file.sync();
    }

    @Override
    public void close() {}
  }
}
