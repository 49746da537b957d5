---
- name: Ask the host for its status
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['status', '--json', '--ready'] }}"
  register: qmesh_status
  check_mode: false
  changed_when: false
  failed_when: false

# A host that gives no answer may be running all the same. It is stopped only if its machine says so.
- name: Ask the machine whether the host is running, and on which build
  ansible.builtin.shell:
    cmd: |
      if {{ 'true' if qmesh_package else 'false' }}; then
        state=$(systemctl show --value -p ActiveState qmesh)
        pid=$(systemctl show --value -p MainPID qmesh)
      else
        start-stop-daemon --status --user {{ qmesh_user | quote }} --pidfile {{ qmesh_pid_file | quote }}
        case $? in 1 | 3) state=inactive ;; esac
        pid=$(cat {{ qmesh_pid_file | quote }})
      fi
      # Once a manifest has named a release, the host is the child of the launcher. Until then, a package that is only staged is not yet in use.
      wanted={{ qmesh_command | quote }} child=
      if [ -e {{ qmesh_dir | quote }}/release.json ]; then
        wanted={{ qmesh_launcher | quote }}
        child=$(grep -slx "PPid:.$pid" /proc/[0-9]*/status | cut -d/ -f3 | head -n 1)
        [ "${pid:-0}" = 0 ] || echo "held to $(sha256sum <"/proc/${child:-$pid}/exe")" >&2
      fi
      if [ ! -e {{ qmesh_command | quote }} ] && [ "${pid:-0}" = 0 ]; then
        echo stopped
      elif [ "$state" = inactive ] || [ "$state" = failed ]; then
        echo stopped
      elif [ "$pid" != 0 ] && ! cmp -s "/proc/$pid/exe" "$wanted"; then
        echo stale
      fi
  register: qmesh_process
  check_mode: false
  changed_when: false

- name: Note the answers
  ansible.builtin.set_fact:
    qmesh_answers: "{{ qmesh_status.stdout | default('') is match('[{]') }}"
    qmesh_running: "{{ qmesh_status.stdout | default('') is match('[{]') or qmesh_process.stdout != 'stopped' }}"
